package com.worthwise.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.ObjectNames;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.objects.ObjectStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the backup assumes of every object store. */
abstract class ObjectStoreContract {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    /** Returns the same empty store throughout one test. */
    abstract ObjectStore getStore();

    CompletableFuture<Boolean> createContendedObject(String name, ByteString content) {
        return getStore().createObject(name, content);
    }

    <T> T waitForResult(CompletableFuture<T> future) {
        return future.join();
    }

    @Test
    void readsWhatItWroteAndNothingForAMissingName() {
        byte[] bytes = new byte[9 << 20];
        new SplittableRandom(1).nextBytes(bytes);
        ByteString large = CONTENT.concat(ByteString.copyFrom(bytes));

        assertThat(waitForResult(getStore().createObject("data/a/large", large)))
                .isTrue();

        assertThat(waitForResult(getStore().readObject("data/a/large"))).contains(large);
        assertThat(waitForResult(getStore().readObject("data/a/missing"))).isEmpty();
        assertThat(waitForResult(getStore().hasObject("data/a/large"))).isTrue();
        assertThat(waitForResult(getStore().hasObject("data/a/larg"))).isFalse();
    }

    @Test
    void givesANameToExactlyOneOfConcurrentWriters() {
        for (int round = 0; round < 10; round++) {
            String name = "manifests/" + round;
            List<Boolean> created = waitForResult(Futures.collectResults(IntStream.range(0, 8)
                    .mapToObj(writer -> createContendedObject(name, ByteString.copyFromUtf8("writer " + writer)))
                    .toList()));

            assertThat(created).containsOnlyOnce(true);
            assertThat(waitForResult(getStore().readObject(name)))
                    .contains(ByteString.copyFromUtf8("writer " + created.indexOf(true)));
        }
    }

    @Test
    void listsInOrderPastOnePageAndDeletesAWholePage() {
        List<String> names = IntStream.range(0, ObjectStore.MAX_NAME_COUNT + 20)
                .mapToObj(index -> ObjectNames.getDataBound(index) + "-0")
                .toList();
        waitForResult(
                Futures.collectResults(Stream.concat(Stream.of("database/0", "manifests/0"), names.reversed().stream())
                        .map(name -> getStore().createObject(name, CONTENT))
                        .toList()));

        List<String> firstPage = listNames("", ObjectStore.MAX_NAME_COUNT);
        assertThat(firstPage).isEqualTo(names.subList(0, ObjectStore.MAX_NAME_COUNT));
        List<String> rest = names.subList(ObjectStore.MAX_NAME_COUNT, names.size());
        assertThat(listNames(firstPage.getLast(), ObjectStore.MAX_NAME_COUNT)).isEqualTo(rest);
        assertThat(listNames(ObjectNames.getDataBound(255), 2)).isEqualTo(names.subList(255, 257));

        waitForResult(getStore().deleteObjects(firstPage));
        waitForResult(getStore().deleteObjects(List.of(names.getFirst())));
        waitForResult(getStore().deleteObjects(List.of()));
        assertThat(listNames("", ObjectStore.MAX_NAME_COUNT)).isEqualTo(rest);
        assertThat(listNames("", 1)).containsExactly(rest.getFirst());
        assertThat(waitForResult(getStore().readObject(names.getFirst()))).isEmpty();
    }

    @Test
    void listsNothingUnderAnUnusedPrefix() {
        assertThat(listNames("", 1)).isEmpty();
    }

    private List<String> listNames(String afterName, int maxCount) {
        return waitForResult(getStore().listNames("data/", afterName, maxCount));
    }
}
