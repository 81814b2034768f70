package com.worthwise.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
    private final List<Runnable> tasks = new ArrayList<>();
    private final List<Integer> releasedSizes = new ArrayList<>();
    private final BufferBudget budget = new BufferBudget(100, tasks::add);

    @Test
    void releasesLargestBuffersUntilOthersFit() {
        addBuffer(30);
        addBuffer(45);
        assertThat(tasks).isEmpty();
        addBuffer(10);
        addBuffer(15);
        assertThat(tasks).hasSize(1);
        assertThat(budget.isExceeded()).isFalse();
        BufferBudget.Buffer lastBuffer = addBuffer(28);
        assertThat(budget.isExceeded()).isTrue();
        tasks.forEach(Runnable::run);
        assertThat(releasedSizes).containsExactly(45, 30);
        lastBuffer.close();
        assertThat(budget.isExceeded()).isFalse();
    }

    private BufferBudget.Buffer addBuffer(int sizeBytes) {
        BufferBudget.Buffer buffer = budget.addBuffer(() -> releasedSizes.add(sizeBytes));
        buffer.setSizeBytes(sizeBytes);
        budget.releaseLargestIfDue();
        return buffer;
    }
}
