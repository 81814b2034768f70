package com.worthwise.vector.pending;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkspaceBacklogTest {
    @ParameterizedTest
    @ValueSource(ints = {20, 400, 1500})
    void publishesTheOldestAgeThroughRandomChanges(int keyCount) {
        RandomGenerator random = new SplittableRandom(keyCount);
        WorkspaceBacklog backlog = new WorkspaceBacklog(ByteString.copyFromUtf8("workspace"));
        for (long step = 0; step < 20_000; step++) {
            ByteString key = ByteString.copyFromUtf8("page-" + random.nextInt(keyCount));
            PendingDocument document = backlog.residentDocuments.get(key);
            int action = random.nextInt(4);
            if (document == null || action == 0) {
                document = document == null ? new PendingDocument(key, backlog.key) : document;
                document.age = new PendingAge(step + random.nextInt(20_000), step + random.nextInt(20_000));
                backlog.putResidentDocument(document);
            } else if (action == 1) {
                document.age = new PendingAge(document.age.version() + 500, document.age.logTimeMillis() + 50);
            } else {
                backlog.residentDocuments.remove(key);
            }
            backlog.publishAge();

            assertThat(backlog.publishedAge)
                    .isEqualTo(backlog.residentDocuments.values().stream()
                            .map(resident -> resident.age)
                            .reduce(PendingAge.NONE, PendingAge::mergeAge));
        }
    }
}
