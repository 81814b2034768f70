package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The embedder fails for some request sizes, for one node or for one page. */
class DegradedEmbedderTest {
    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"200, RETRYABLE, 503", "2000, RETRYABLE, 503", "200, INPUT, 500", "2000, INPUT, 500"})
    void loadSheddingDividesAndRejectsNoChunk(int bytesPerSecond, Kind kind, int status) {
        long startMillis = cluster.log.getTimeMillis();
        AtomicLong usedBytes = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            int requestBytes = String.join("", inputs).length();
            if (usedBytes.get() + requestBytes > (cluster.log.getTimeMillis() - startMillis) * bytesPerSecond / 1000) {
                return new EmbeddingException(kind, "overloaded", null, status);
            }
            usedBytes.addAndGet(requestBytes);
            return null;
        };

        assertChunksWaitAndAreEmbeddedWhole();
    }

    @ParameterizedTest
    @CsvSource({"RETRYABLE, 0", "INPUT, 500"})
    void serverThatAnswersOnlyShortInputsInTimeDividesAndRejectsNoChunk(Kind kind, int status) {
        cluster.embedder.faults = inputs -> String.join("", inputs).length() > 400
                ? new EmbeddingException(kind, "overloaded", null, status)
                : null;

        assertChunksWaitAndAreEmbeddedWhole();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 10_000})
    void longForbiddenInputIsRejected(int maxInputLength) {
        cluster.embedder.faults = inputs -> {
            if (hasFailingInput(inputs)) {
                return new EmbeddingException(Kind.CONFIGURATION, "403");
            }
            return inputs.getFirst().length() > maxInputLength
                    ? new EmbeddingException(Kind.INPUT_TOO_LONG, "400")
                    : null;
        };
        cluster.log.putDocument("w", "page", "failing ".repeat(100));

        cluster.runFor(60_000);

        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "INPUT,, 400",
        "INPUT,, 500",
        "RETRYABLE, PT1S, 503",
        "RETRYABLE,, 429",
        "CONFIGURATION,, 401",
        "RETRYABLE,, 0"
    })
    void followerEmbedsWhileEveryCallOfTheOwnerFails(Kind kind, Duration retryDelay, int status) {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.faults = _ -> new EmbeddingException(kind, "injected", retryDelay, status);
        // A call without a status has timed out.
        ownerEmbedder.latency = status == 0 ? Duration.ofSeconds(30) : ownerEmbedder.latency;
        restartOwner(ownerEmbedder);
        cluster.importDocuments("w", 100, 4);

        cluster.runFor(45_000);
        assertThat(cluster.listHashes(1, "w")).hasSize(400);

        ownerEmbedder.faults = _ -> null;
        if (status == 0) {
            ownerEmbedder.latency = cluster.embedder.latency;
            cluster.runFor(30_000);
        }
        assertThat(countLateEdits(10)).isZero();
        // The owner has tested its embedder with one chunk that the follower embedded too.
        assertThat(ownerEmbedder.embeddedTexts)
                .hasSizeGreaterThan(1)
                .hasSize(411 - cluster.embedder.embeddedTexts.size());
        assertThat(countLateEdits(10, _ -> "other")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"100, 8000", "20000, 22000"})
    void followerRepeatsTheOwnersHangingCallsOnceItsOwnSucceed(int editIntervalMillis, int maxLagMillis) {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.stallCalls();
        restartOwner(ownerEmbedder);

        for (int elapsedMillis = 0; elapsedMillis < 100_000; elapsedMillis += 100) {
            if (elapsedMillis % editIntervalMillis == 0) {
                cluster.log.putDocument("w", "page" + elapsedMillis, "edit " + elapsedMillis);
            }
            cluster.runFor(100);
            for (long replicaId = 1; replicaId <= 2; replicaId++) {
                assertThat(cluster.log.getTimeMillis()
                                - cluster.readFreshness(replicaId, "w").getLogTimeMillis())
                        .isLessThan(maxLagMillis);
            }
        }
    }

    @Test
    void followerEmbedsAfterACommonOutageHasEndedOnlyForIt() {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.faults = _ -> new EmbeddingException(Kind.RETRYABLE, "502");
        cluster.embedder.faults = ownerEmbedder.faults;
        restartOwner(ownerEmbedder);
        cluster.importDocuments("w", 10, 4);
        cluster.runFor(30_000);

        cluster.embedder.faults = _ -> null;

        cluster.waitUntilEmbedded(2, Duration.ofSeconds(65));
    }

    @Test
    void pageWhoseCallsHaveTimedOutDelaysNoOtherWorkspace() {
        putHangingPage();
        cluster.runFor(100_000);

        assertThat(countLateEdits(60)).isZero();
    }

    @Test
    void pageWhoseCallsHangDelaysNoOtherWorkspace() {
        putHangingPage();
        cluster.runFor(1000);

        assertThat(countLateEdits(10)).isZero();
    }

    @Test
    void pageWhoseChunksCrashTheServerDelaysFewEditsOfOtherWorkspaces() {
        crashOnFailingInputs();
        putFailingPage(40);
        cluster.runFor(120_000);

        assertThat(countLateEdits(60)).isLessThan(10);
    }

    /** A proxy that has no route to a restarting server answers 404. */
    @ParameterizedTest
    @EnumSource(names = {"RETRYABLE", "CONFIGURATION"})
    void chunkThatCrashesTheServerIsRejectedWhateverTheStatusOfItsRestart(Kind kind) {
        List<Long> crashTimes = new ArrayList<>();
        cluster.embedder.faults = inputs -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (!crashTimes.isEmpty() && nowMillis < crashTimes.getLast() + 3000) {
                return new EmbeddingException(kind, "restarting");
            }
            return hasFailingInput(inputs) && crashTimes.add(nowMillis)
                    ? new EmbeddingException(Kind.RETRYABLE, "502")
                    : null;
        };
        putFailingPage(1);
        countLateEdits(60);

        assertThat(crashTimes).hasSizeLessThanOrEqualTo(5);
        assertThat(cluster.readFreshness(2, "w").getRejectedChunkCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "5, 20"})
    void chunksThatCrashTheServerAreRejectedAndRetriedRarely(int chunkCount, int minuteCount) {
        crashOnFailingInputs();
        putFailingPage(chunkCount);
        countLateEdits(30 * minuteCount);

        assertThat(cluster.readFreshness(2, "w").getRejectedChunkCount()).isEqualTo(chunkCount);
        assertThat(cluster.readFreshness(2, "w").getVersion()).isEqualTo(cluster.log.history.size());
        cluster.embedder.calls.clear();
        cluster.runFor(120_000);
        assertThat(cluster.embedder.calls).isEmpty();

        cluster.embedder.faults = _ -> null;
        cluster.runFor(600_000);
        cluster.assertConverged();
    }

    @ParameterizedTest
    @CsvSource({"7, 5", "word, 150"})
    void lengthLimitThatGivesStatus500DividesTheChunk(String word, int timeoutSeconds) {
        // A digit takes a whole token, so a probe of the same size fits only where the chunk has digits.
        cluster.embedder.faults = inputs ->
                inputs.stream().anyMatch(input -> input.replace("7", "four").length() > 1000)
                        ? new EmbeddingException(Kind.INPUT, "failed", null, 500)
                        : null;
        cluster.log.putDocument("w", "page", word.repeat(300));

        cluster.waitUntilEmbedded(2, Duration.ofSeconds(timeoutSeconds));

        cluster.assertConverged();
    }

    @Test
    void retryAfterForOneChunkDelaysNoOtherWorkspace() {
        cluster.embedder.faults = inputs -> hasFailingInput(inputs)
                ? new EmbeddingException(Kind.RETRYABLE, "unavailable", Duration.ofSeconds(10), 503)
                : null;
        cluster.log.putDocument("w", "page", "failing", "neighbor");
        cluster.runFor(25_000);

        assertThat(countLateEdits(30)).isZero();
        assertThat(cluster.listHashes(2, "w")).containsExactly(VectorCluster.hashText("neighbor"));
    }

    @Test
    void retryAfterForEveryChunkOfAnImportPausesOtherWorkspacesOnce() {
        cluster.embedder.faults = inputs -> hasFailingInput(inputs)
                ? new EmbeddingException(Kind.INPUT, "failed", Duration.ofSeconds(30), 500)
                : null;
        cluster.importDocuments("failing", 200, 4);
        cluster.runFor(32_000);

        assertThat(countLateEdits(30)).isZero();
    }

    @Test
    void chunkIsRejectedAlthoughEachRestartOutlastsTheHandover() {
        AtomicLong restartMillis = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            if (cluster.log.getTimeMillis() < restartMillis.get()) {
                return new EmbeddingException(Kind.RETRYABLE, "restarting", Duration.ofSeconds(2), 503);
            }
            if (!hasFailingInput(inputs)) {
                return null;
            }
            restartMillis.set(cluster.log.getTimeMillis() + 45_000);
            return new EmbeddingException(Kind.RETRYABLE, "502");
        };
        putFailingPage(1);

        cluster.runFor(900_000);

        assertThat(cluster.readFreshness(2, "w").getRejectedChunkCount()).isOne();
    }

    @Test
    void responsesToEarlierCallsHideNoCrash() {
        List<Long> crashTimes = new ArrayList<>(List.of(-10_000L));
        Set<List<String>> failingCalls = Collections.newSetFromMap(new IdentityHashMap<>());
        cluster.embedder.workerCount = 1000;
        cluster.embedder.serviceTime = () -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (nowMillis >= crashTimes.getLast() + 3000 && hasFailingInput(cluster.embedder.calls.getLast())) {
                crashTimes.add(nowMillis);
            }
            if (nowMillis >= crashTimes.getLast() + 3000) {
                return Duration.ofMillis(200);
            }
            failingCalls.add(cluster.embedder.calls.getLast());
            return Duration.ZERO;
        };
        cluster.embedder.faults =
                inputs -> failingCalls.remove(inputs) ? new EmbeddingException(Kind.RETRYABLE, "502") : null;
        putFailingPage(40);

        for (int index = 0; index < 1800; index++) {
            cluster.log.putDocument("tenant" + index % 10, "page" + index, "edit " + index);
            cluster.runFor(100);
        }

        assertThat(crashTimes).hasSizeLessThan(14);
    }

    @Test
    void chunkAfterWhichTheServerHoldsRequestsIsSentRarely() {
        AtomicLong reloadEndMillis = new AtomicLong();
        cluster.embedder.workerCount = 100;
        cluster.embedder.serviceTime =
                () -> Duration.ofMillis(Math.max(0, reloadEndMillis.get() - cluster.log.getTimeMillis()));
        cluster.embedder.faults = inputs -> {
            if (!hasFailingInput(inputs)) {
                return null;
            }
            reloadEndMillis.set(cluster.log.getTimeMillis() + 5000);
            return new EmbeddingException(Kind.INPUT, "failed", null, 500);
        };
        cluster.log.putDocument("w", "page", "failing ".repeat(100));
        cluster.runFor(120_000);

        assertThat(countLateEdits(60)).isLessThan(10);
    }

    @Test
    @ExpectedToFail(
            value = "The server restarts several times in a row before the text that crashes it is known",
            withExceptions = KnownFailure.class)
    void firstCrashesDelayAtMostTwoEdits() {
        crashOnFailingInputs();
        putFailingPage(40);

        long lateCount = countLateEdits(10);
        KnownFailure.runAssertion(() -> assertThat(lateCount).isLessThanOrEqualTo(2));
    }

    @Test
    void lastingOverloadWithStatus500LeavesNoInexactVector() {
        cluster.embedder.faults = inputs -> String.join("", inputs).length() > 400
                ? new EmbeddingException(Kind.INPUT, "overloaded", null, 500)
                : null;
        String text = "word ".repeat(150);
        cluster.log.putDocument("w", "page", text);
        cluster.runFor(180_000);

        cluster.embedder.faults = _ -> null;
        cluster.runFor(60_000);

        assertThat(cluster.embedder.embeddedTexts).contains(text);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 390})
    void status500ForALengthThatWasAcceptedLeavesNoInexactVector(int wordCount) {
        embedLongTextAndFailAboveLength(400);
        String text = "word ".repeat(wordCount);
        cluster.log.putDocument("w", "page", text);
        cluster.runFor(1_500_000);
        assertThat(countLateEdits(10)).isZero();
        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();

        cluster.embedder.faults = _ -> null;
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(10));
        cluster.runFor(200_000);

        assertThat(cluster.getReplica(1).getMeter("chunks.provisional")).isZero();
        assertThat(cluster.getReplica(2).getMeter("chunks.provisional")).isZero();
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).contains(text);
    }

    @Test
    void lastingOverloadOfOnlyTheLongestInputsLeavesNoInexactVector() {
        embedLongTextAndFailAboveLength(950);
        String text = "another ".repeat(150);
        cluster.log.putDocument("w", "page", text);
        cluster.runFor(180_000);

        cluster.embedder.faults = _ -> null;
        cluster.runFor(60_000);

        assertThat(cluster.embedder.embeddedTexts).contains(text);
    }

    @Test
    void loweredLengthLimitThatGivesStatus500DividesChunks() {
        embedLongTextAndFailAboveLength(400);
        cluster.log.putDocument("w", "page", "word ".repeat(150));
        cluster.waitUntilEmbedded(2, Duration.ofMinutes(35));

        cluster.log.putDocument("w", "page", "next ".repeat(150));
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(150));

        cluster.assertConverged();
    }

    @ParameterizedTest
    @CsvSource({"a, false", "яя, false", "a, true", "lengthy, true"})
    void acceptedTextAtTheLengthLimitDelaysNoDivision(String word, boolean limitCountsWords) {
        String acceptedText = (word + " ").repeat(201);
        cluster.embedder.faults = inputs -> inputs.stream()
                        .anyMatch(input -> limitCountsWords
                                ? input.split(" ", -1).length > 202
                                : input.length() > acceptedText.length())
                ? new EmbeddingException(Kind.INPUT, "failed", null, 500)
                : null;
        cluster.log.putDocument("w", "earlier", acceptedText);
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(5));

        cluster.log.putDocument("w", "page", "word ".repeat(300));
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(150));

        cluster.assertConverged();
    }

    private void embedLongTextAndFailAboveLength(int maxLength) {
        cluster.log.putDocument("w", "earlier", "earlier ".repeat(200));
        cluster.assertConverged();
        cluster.embedder.faults = inputs -> String.join("", inputs).length() > maxLength
                ? new EmbeddingException(Kind.INPUT, "failed", null, 500)
                : null;
    }

    @Test
    void repeatedOutagesRejectAndDelayNoChunk() {
        cluster.embedder.faults =
                _ -> cluster.log.getTimeMillis() % 20_000 < 3000 ? new EmbeddingException(Kind.RETRYABLE, "502") : null;
        for (int second = 0; second < 400; second++) {
            cluster.log.putDocument("w", "page" + second, "text " + second);
            cluster.runFor(1000);

            assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();
            assertThat(cluster.readFreshness(1, "w").getVersion()).isGreaterThan(second - 10L);
        }
    }

    @Test
    void repeatedOutagesWithStatus500CountAsNoRepeatedCrash() {
        for (int outageIndex = 0; outageIndex < 4; outageIndex++) {
            cluster.embedder.faults = _ -> new EmbeddingException(Kind.INPUT, "failed", null, 500);
            for (int second = 0; second < 25; second++) {
                cluster.log.putDocument("w", "page" + outageIndex + "-" + second, "text " + outageIndex + " " + second);
                cluster.runFor(1000);
            }
            cluster.embedder.faults = _ -> null;
            cluster.runFor(15_000);

            assertThat(cluster.readFreshness(1, "w").getVersion()).isEqualTo(cluster.log.history.size());
        }
    }

    @Test
    void repeatedOutagesWithStatus500DelayNoPageThatIsEditedDuringThem() {
        for (int outageIndex = 0; outageIndex < 4; outageIndex++) {
            cluster.embedder.faults = _ -> new EmbeddingException(Kind.INPUT, "failed", null, 500);
            for (int edit = 0; edit < 12; edit++) {
                cluster.log.putDocument("w", "page", "text " + outageIndex + " " + edit);
                cluster.runFor(2000);
            }
            cluster.embedder.faults = _ -> null;
            cluster.runFor(15_000);

            assertThat(cluster.readFreshness(1, "w").getVersion())
                    .as("outageIndex=%d", outageIndex)
                    .isEqualTo(cluster.log.history.size());
        }
    }

    @Test
    void loweredLengthLimitForManyPagesDelaysNoShortEdit() {
        embedLongTextAndFailAboveLength(400);
        for (int index = 0; index < 300; index++) {
            cluster.log.putDocument("w", "long" + index, index + " word".repeat(150));
        }
        // The first edit would wait for its turn behind those pages.
        cluster.runFor(10_000);
        for (int index = 0; index < 40; index++) {
            cluster.log.putDocument("w", "short" + index, "edit " + index);
            cluster.runFor(5000);
            assertThat(cluster.embedder.embeddedTexts).contains("edit " + index);
        }

        assertThat(cluster.listHashes(1, "w")).hasSize(341);
        assertThat(cluster.embedder.calls).hasSizeLessThan(20_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"INPUT", "CONFIGURATION"})
    void eightRefusedPagesWhoseExcerptsAreRefusedStopNoOtherPage(Kind kind) {
        for (int seed = 1; seed <= 5; seed++) {
            VectorCluster seeded = new VectorCluster(seed, Settings.DEFAULTS);
            EmbeddingException refusal = new EmbeddingException(kind, "refused");
            seeded.embedder.faults = _ -> refusal;
            for (int index = 0; index < 8; index++) {
                seeded.log.putDocument("w", "refused" + index, "failing " + index);
            }
            seeded.importDocuments("w", 30, 1);
            seeded.runFor((seed - 1) * 30_000L);

            seeded.embedder.faults =
                    inputs -> seeded.embedder.isExcerpt(inputs) || hasFailingInput(inputs) ? refusal : null;
            seeded.runFor(120_000);

            assertThat(seeded.listHashes(1, "w")).as("seed=%d", seed).hasSize(30);
        }
    }

    @Test
    void deletedPageThatCrashedTheServerIsNotSentAgain() {
        crashOnFailingInputs();
        putFailingPage(40);
        cluster.runFor(60_000);
        cluster.log.deleteDocument("w", "page");
        cluster.runFor(1000);
        cluster.embedder.calls.clear();

        cluster.runFor(300_000);

        assertThat(cluster.embedder.calls).noneMatch(DegradedEmbedderTest::hasFailingInput);
    }

    @Test
    void crashesByAnotherNodeSeldomExtendABackoff() {
        assertThat(IntStream.rangeClosed(1, 12)
                        .filter(DegradedEmbedderTest::hasLateEditAfterARestart)
                        .count())
                .isLessThanOrEqualTo(6);
    }

    @Test
    void crashesByAnotherNodeNeverExtendABackoff() {
        assertThat(IntStream.rangeClosed(1, 100).anyMatch(DegradedEmbedderTest::hasLateEditAfterARestart))
                .isFalse();
    }

    /** Node 1 has a page that crashes the server, which then answers 500 for 15 s. Node 2 has only harmless edits. */
    private static boolean hasLateEditAfterARestart(int seed) {
        VectorCluster cluster = new VectorCluster(seed, Settings.DEFAULTS);
        cluster.announceShard(1, cluster.createShard(Keys.getPrefixRange(Keys.createWorkspaceKey("w")), 1));
        cluster.announceShard(2, cluster.createShard(Keys.getPrefixRange(Keys.createWorkspaceKey("h")), 2));
        cluster.runFor(3000);
        AtomicLong restartMillis = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (nowMillis >= restartMillis.get() && hasFailingInput(inputs)) {
                restartMillis.set(nowMillis + 15_000);
            }
            return nowMillis < restartMillis.get() ? new EmbeddingException(Kind.INPUT, "failed", null, 500) : null;
        };
        cluster.log.putDocument(
                "w",
                "page",
                IntStream.range(0, 10).mapToObj(index -> "failing " + index).toArray(String[]::new));
        for (int index = 0; index < 1200; index++) {
            cluster.log.putDocument("h", "p" + index, "edit " + index);
            cluster.runFor(250);
            if (cluster.log.getTimeMillis() > restartMillis.get() + 5000) {
                Freshness freshness = cluster.readFreshness(2, "h");
                assertThat(freshness.getRejectedChunkCount()).isZero();
                // The edits of the last 2 s may be pending.
                if (freshness.getVersion() < cluster.log.history.size() - 8L) {
                    return true;
                }
            }
        }
        return false;
    }

    @Test
    void serverThatRefusesExcerptsEmbedsAgainAfterAnOutage() {
        cluster.embedder.faults = _ -> new EmbeddingException(Kind.RETRYABLE, "502");
        cluster.importDocuments("w", 10, 4);
        cluster.runFor(60_000);

        cluster.embedder.faults = inputs ->
                cluster.embedder.isExcerpt(inputs) ? new EmbeddingException(Kind.INPUT, "refused", null, 400) : null;

        cluster.assertConverged();
    }

    @ParameterizedTest
    @CsvSource({"INPUT, false", "INPUT, true", "CONFIGURATION, false", "CONFIGURATION, true"})
    void serverThatRefusedEveryTextEmbedsAgainWithoutAcceptingAnExcerpt(Kind kind, boolean followerDown) {
        cluster.embedder.faults = _ -> new EmbeddingException(kind, "refused");
        cluster.importDocuments("w", 500, 4);
        cluster.runFor(45_000);
        if (followerDown) {
            cluster.getReplica(2).node.kill();
        }
        cluster.runFor(300_000);
        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();

        cluster.embedder.faults =
                inputs -> cluster.embedder.isExcerpt(inputs) ? new EmbeddingException(kind, "refused") : null;

        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).hasSize(2000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INPUT", "CONFIGURATION"})
    void refusedChunkWhoseExcerptsAreRefusedStopsNoOtherWorkspace(Kind kind) {
        cluster.embedder.faults = inputs -> cluster.embedder.isExcerpt(inputs) || hasFailingInput(inputs)
                ? new EmbeddingException(kind, "refused")
                : null;
        putFailingPage(1);
        cluster.runFor(120_000);

        cluster.importDocuments("other", 100, 4);
        cluster.runFor(180_000);

        assertThat(cluster.listHashes(2, "other")).hasSize(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INPUT", "CONFIGURATION"})
    void ownerWhoseCallsAreRefusedOnlyTestsItsEmbedderWhileItsPeerEmbeds(Kind kind) {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.faults = _ -> new EmbeddingException(kind, "refused");
        restartOwner(ownerEmbedder);
        cluster.importDocuments("w", 10, 4);
        cluster.runFor(45_000);
        ownerEmbedder.calls.clear();

        assertThat(countLateEdits(100)).isZero();
        assertThat(ownerEmbedder.calls).hasSizeBetween(1, 100).allMatch(inputs -> inputs.size() == 1);
    }

    @Test
    void refusedChunkWhoseExcerptsAreRefusedStopsNoOtherPageOfItsWorkspace() {
        EmbeddingException refusal = new EmbeddingException(Kind.CONFIGURATION, "refused");
        cluster.embedder.faults = _ -> refusal;
        cluster.getReplica(2).node.kill();
        cluster.log.putDocument("w", "early", "early text");
        cluster.runFor(5000);
        putFailingPage(1);
        cluster.importDocuments("w", 29, 1);
        cluster.runFor(45_000);

        cluster.embedder.faults =
                inputs -> cluster.embedder.isExcerpt(inputs) || hasFailingInput(inputs) ? refusal : null;
        cluster.runFor(600_000);

        assertThat(cluster.listHashes(1, "w")).hasSize(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void refusedFirstChunkIsNotSentInEveryHalfOpenState(int outageSeconds) {
        EmbeddingException refusal = new EmbeddingException(Kind.CONFIGURATION, "refused");
        cluster.embedder.faults = _ -> refusal;
        cluster.getReplica(2).node.kill();
        putFailingPage(1);
        cluster.importDocuments("w", 30, 1);
        cluster.runFor(outageSeconds * 1000L);

        cluster.embedder.faults =
                inputs -> cluster.embedder.isExcerpt(inputs) || hasFailingInput(inputs) ? refusal : null;
        cluster.runFor(600_000);

        assertThat(cluster.listHashes(1, "w")).hasSize(30);
        cluster.embedder.faults = _ -> null;
        cluster.assertConverged();
    }

    @Test
    void serverThatAnswersOnlyExcerptsWithStatus500EmbedsAgainAfterAnOutage() {
        EmbeddingException failure = new EmbeddingException(Kind.INPUT, "failed", null, 500);
        cluster.embedder.faults = _ -> failure;
        cluster.importDocuments("w", 10, 4);
        cluster.runFor(90_000);

        cluster.embedder.faults = inputs -> cluster.embedder.isExcerpt(inputs) ? failure : null;

        cluster.assertConverged();
    }

    @Test
    void followerEmbedsWhileOnlyLongCallsOfTheOwnerFail() {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.faults = inputs ->
                String.join("", inputs).length() > 400 ? new EmbeddingException(Kind.RETRYABLE, "reset") : null;
        restartOwner(ownerEmbedder);
        cluster.runFor(5000);
        cluster.log.putDocument("w", "page", "word ".repeat(150));

        cluster.runFor(600_000);

        assertThat(cluster.listHashes(2, "w")).hasSize(1);
    }

    @Test
    void newPagesOfAWorkspaceWithRecentCrashesCrashTheServerRarely() {
        crashOnFailingInputs();
        for (int index = 0; index < 60; index++) {
            cluster.log.putDocument("w", "page" + index, "failing " + index);
            cluster.runFor(10_000);
        }

        assertThat(cluster.embedder.calls.stream()
                        .filter(DegradedEmbedderTest::hasFailingInput)
                        .count())
                .isLessThan(40);
    }

    private void restartOwner(ScriptedEmbedder ownerEmbedder) {
        cluster.getReplica(1).node.kill();
        TestReplica owner = new TestReplica(
                cluster.simulation.startNode(VectorCluster.getAddress(1), Settings.DEFAULTS),
                1,
                cluster.log,
                ownerEmbedder);
        owner.handle.shard = cluster.getReplica(2).handle.shard;
        owner.openStore();
    }

    private void crashOnFailingInputs() {
        AtomicLong restartMillis = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (nowMillis >= restartMillis.get() && hasFailingInput(inputs)) {
                restartMillis.set(nowMillis + 3000);
            }
            return nowMillis < restartMillis.get() ? new EmbeddingException(Kind.RETRYABLE, "502") : null;
        };
    }

    private void putHangingPage() {
        cluster.embedder.workerCount = 10_000;
        cluster.embedder.serviceTime =
                () -> Duration.ofSeconds(hasFailingInput(cluster.embedder.calls.getLast()) ? 30 : 0);
        cluster.embedder.faults =
                inputs -> hasFailingInput(inputs) ? new EmbeddingException(Kind.RETRYABLE, "timeout") : null;
        putFailingPage(1500);
    }

    private void putFailingPage(int chunkCount) {
        cluster.log.putDocument(
                "w",
                "page",
                IntStream.range(0, chunkCount)
                        .mapToObj(index -> "failing " + index)
                        .toArray(String[]::new));
    }

    private static boolean hasFailingInput(List<String> inputs) {
        return inputs.stream().anyMatch(input -> input.contains("failing"));
    }

    private void assertChunksWaitAndAreEmbeddedWhole() {
        List<String> texts = IntStream.range(100, 300)
                .mapToObj(index -> ("word" + index + " ").repeat(90))
                .toList();
        cluster.log.putDocument("w", "page", texts.toArray(String[]::new));
        for (int second = 0; second < 60; second++) {
            cluster.runFor(1000);
            assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();
        }
        cluster.embedder.faults = _ -> null;
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(120));
        assertThat(cluster.embedder.embeddedTexts).containsExactlyInAnyOrderElementsOf(texts);
    }

    /** Returns the number of edits, each in a new workspace, that are not searchable after 2 s. */
    private int countLateEdits(int editCount) {
        return countLateEdits(editCount, index -> "tenant" + index);
    }

    private int countLateEdits(int editCount, IntFunction<String> getWorkspaceId) {
        int lateCount = 0;
        for (int index = 0; index < editCount; index++) {
            String workspaceId = getWorkspaceId.apply(index);
            long version = cluster.log
                    .putDocument(workspaceId, "page", "edit " + index)
                    .getVersion();
            cluster.runFor(2000);
            boolean stale = cluster.readFreshness(2, workspaceId).getVersion() < version;
            lateCount += stale || cluster.listHashes(2, workspaceId).isEmpty() ? 1 : 0;
        }
        return lateCount;
    }
}
