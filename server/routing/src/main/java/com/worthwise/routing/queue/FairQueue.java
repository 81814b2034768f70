package com.worthwise.routing.queue;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A set of elements that are taken from each workspace in turn, and in queue order within a workspace. */
public final class FairQueue<T> {
    private final Function<T, ByteString> workspaceKeyFunction;
    private final LinkedHashMap<ByteString, SequencedSet<T>> queues = new LinkedHashMap<>();
    private int size;

    public FairQueue(Function<T, ByteString> workspaceKeyFunction) {
        this.workspaceKeyFunction = workspaceKeyFunction;
    }

    public int getSize() {
        return size;
    }

    public int getWorkspaceCount() {
        return queues.size();
    }

    public int countElements(ByteString workspaceKey) {
        SequencedSet<T> queue = queues.get(workspaceKey);
        return queue == null ? 0 : queue.size();
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void addLast(T element) {
        size += getOrCreateQueue(element).add(element) ? 1 : 0;
    }

    /** Puts {@code element} before the others of its workspace. */
    public void addFirst(T element) {
        SequencedSet<T> queue = getOrCreateQueue(element);
        size += queue.contains(element) ? 0 : 1;
        queue.addFirst(element);
    }

    /** Calls {@link #addFirst} if {@code first}, and otherwise {@link #addLast}. */
    public void addElement(T element, boolean first) {
        if (first) {
            addFirst(element);
        } else {
            addLast(element);
        }
    }

    public boolean removeElement(T element) {
        if (size == 0) {
            return false;
        }
        ByteString workspaceKey = workspaceKeyFunction.apply(element);
        SequencedSet<T> queue = queues.get(workspaceKey);
        if (queue == null || !queue.remove(element)) {
            return false;
        }
        size--;
        if (queue.isEmpty()) {
            queues.remove(workspaceKey);
        }
        return true;
    }

    /** Returns the element that {@link #takeNext} would take. The queue must not be empty. */
    public T peekNext() {
        return queues.values().iterator().next().getFirst();
    }

    /** Returns the first element of one workspace, or null. */
    public @Nullable T peekWorkspace(ByteString workspaceKey) {
        SequencedSet<T> queue = queues.get(workspaceKey);
        return queue == null ? null : queue.getFirst();
    }

    /** Takes the first element of the workspace whose turn it is. The queue must not be empty. */
    public T takeNext() {
        Map.Entry<ByteString, SequencedSet<T>> entry = Objects.requireNonNull(queues.pollFirstEntry());
        T element = entry.getValue().removeFirst();
        if (!entry.getValue().isEmpty()) {
            queues.put(entry.getKey(), entry.getValue());
        }
        size--;
        return element;
    }

    /** Skips the turns of {@code workspaceKeys} until another workspace is next. Returns false if no other has an element. */
    public boolean skipWorkspaces(Collection<ByteString> workspaceKeys) {
        for (int count = queues.size(); count > 0; count--) {
            Map.Entry<ByteString, SequencedSet<T>> entry = Objects.requireNonNull(queues.firstEntry());
            if (!workspaceKeys.contains(entry.getKey())) {
                return true;
            }
            queues.putLast(entry.getKey(), entry.getValue());
        }
        return false;
    }

    /** Moves up to {@code maxCount} elements of the workspace whose turn it is to {@code target}. */
    public void takeTurn(int maxCount, List<T> target) {
        SequencedSet<T> queue = queues.values().iterator().next();
        for (int count = Math.min(maxCount, queue.size()); count > 1; count--) {
            target.add(queue.removeFirst());
            size--;
        }
        target.add(takeNext());
    }

    /** Removes and returns the elements of one workspace, in order. */
    public Collection<T> removeWorkspace(ByteString workspaceKey) {
        Collection<T> elements = Objects.requireNonNullElse(queues.remove(workspaceKey), List.of());
        size -= elements.size();
        return elements;
    }

    /** Removes and returns each workspace's elements up to the first one that {@code condition} rejects. */
    public List<T> removeLeadingElements(Predicate<T> condition) {
        List<T> elements = new ArrayList<>();
        for (SequencedSet<T> queue : queues.values()) {
            while (!queue.isEmpty() && condition.test(queue.getFirst())) {
                elements.add(queue.removeFirst());
            }
        }
        if (!elements.isEmpty()) {
            size -= elements.size();
            queues.values().removeIf(Collection::isEmpty);
        }
        return elements;
    }

    private SequencedSet<T> getOrCreateQueue(T element) {
        return queues.computeIfAbsent(workspaceKeyFunction.apply(element), _ -> new LinkedHashSet<>(4));
    }
}
