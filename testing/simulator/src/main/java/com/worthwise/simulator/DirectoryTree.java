package com.worthwise.simulator;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.storage.file.Volume;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The directories of a {@link SimulatedDisk}. A change is atomic, and durable once a directory that it affects is synced.
 * A power loss undoes any of the others, except that the changes of one name persist in order.
 */
final class DirectoryTree {
    private final Directory root = new Directory();
    private final List<List<Update>> unsyncedChanges = new ArrayList<>();

    /** A directory, a file or the rows of a database. Hard links share one instance. */
    sealed interface Inode permits Directory, SimulatedDisk.Contents {}

    static final class Directory implements Inode {
        final NavigableMap<String, Inode> entries = new TreeMap<>();
    }

    /** A name in a directory. */
    private record Link(Directory directory, String name) {
        @Nullable
        Inode replaceInode(@Nullable Inode inode) {
            return inode == null ? directory.entries.remove(name) : directory.entries.put(name, inode);
        }
    }

    private record Update(Link link, @Nullable Inode previousInode) {}

    @Nullable
    Inode findInode(String path) {
        if (path.isEmpty()) {
            return root;
        }
        return findInode(Volume.getParent(path)) instanceof Directory parent
                ? parent.entries.get(Volume.getName(path))
                : null;
    }

    Inode getInode(String path) {
        Inode inode = findInode(path);
        if (inode == null) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "No such file or directory: " + path, null);
        }
        return inode;
    }

    /** Creates or replaces the entry at {@code path}, or deletes it if {@code inode} is null. */
    void setInode(String path, @Nullable Inode inode) {
        unsyncedChanges.add(List.of(applyUpdate(path, inode)));
    }

    void renamePath(String sourcePath, String targetPath) {
        if (findInode(targetPath) instanceof Directory target && !target.entries.isEmpty()) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "Directory not empty: " + targetPath, null);
        }
        unsyncedChanges.add(List.of(applyUpdate(targetPath, getInode(sourcePath)), applyUpdate(sourcePath, null)));
    }

    boolean hasUnsyncedChanges(String path) {
        return unsyncedChanges.stream().anyMatch(selectChangesOf(getInode(path)));
    }

    void syncDirectory(String path) {
        persistChanges(selectChangesOf(getInode(path)));
    }

    void loseUnsyncedChanges(RandomGenerator random) {
        persistChanges(_ -> random.nextBoolean());
        for (List<Update> change : unsyncedChanges.reversed()) {
            change.forEach(update -> update.link.replaceInode(update.previousInode));
        }
        unsyncedChanges.clear();
    }

    /** Returns everything but the directories, by path. */
    NavigableMap<String, SimulatedDisk.Contents> listContents() {
        NavigableMap<String, SimulatedDisk.Contents> contentsByPath = new TreeMap<>();
        collectContents("", root, contentsByPath);
        return contentsByPath;
    }

    long getUsedBytes() {
        return sumBytes(root);
    }

    DirectoryTree createCopy() {
        DirectoryTree copy = new DirectoryTree();
        copyEntries(root, copy.root);
        return copy;
    }

    private Update applyUpdate(String path, @Nullable Inode inode) {
        Link link = new Link((Directory) getInode(Volume.getParent(path)), Volume.getName(path));
        return new Update(link, link.replaceInode(inode));
    }

    /** Makes the selected changes durable, with the earlier changes of the same names. */
    private void persistChanges(Predicate<List<Update>> selection) {
        Set<Link> durableLinks = new HashSet<>();
        for (int index = unsyncedChanges.size() - 1; index >= 0; index--) {
            List<Update> change = unsyncedChanges.get(index);
            if (selection.test(change) || change.stream().anyMatch(update -> durableLinks.contains(update.link))) {
                change.forEach(update -> durableLinks.add(update.link));
                unsyncedChanges.remove(index);
            }
        }
    }

    private static Predicate<List<Update>> selectChangesOf(Inode directory) {
        return change -> change.stream().anyMatch(update -> update.link.directory.equals(directory));
    }

    private static void collectContents(String path, Inode inode, Map<String, SimulatedDisk.Contents> contentsByPath) {
        switch (inode) {
            case Directory directory ->
                directory.entries.forEach(
                        (name, child) -> collectContents(Volume.joinPath(path, name), child, contentsByPath));
            case SimulatedDisk.Contents contents -> contentsByPath.put(path, contents);
        }
    }

    private static long sumBytes(Directory directory) {
        long byteCount = 0;
        for (Inode inode : directory.entries.values()) {
            byteCount += switch (inode) {
                case Directory child -> sumBytes(child);
                case SimulatedDisk.Contents contents -> contents.getSizeBytes();
            };
        }
        return byteCount;
    }

    private static Directory copyEntries(Directory source, Directory target) {
        source.entries.forEach((name, inode) -> target.entries.put(
                name,
                switch (inode) {
                    case Directory child -> copyEntries(child, new Directory());
                    case SimulatedDisk.Contents contents -> contents.createCopy();
                }));
        return target;
    }
}
