package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Releases the space of replaced and deleted values by mark and sweep. It keeps no state between collections and never
 * changes a row. For use by one thread at a time.
 */
final class BlobCollector {
    private static final byte[] NO_KEY = {};
    /** Adjacent files below this share of the target size are merged, even without garbage. */
    private static final double SMALL_FILE_RATIO = 0.125;

    private final BlobLog log;
    final List<Table> tables;

    BlobCollector(BlobLog log, List<Table> tables) {
        this.log = log;
        this.tables = tables;
    }

    /**
     * Returns the live values of {@code sealedFiles}, which are the first of the directory. {@code snapshot} must
     * include every row that was written for them.
     */
    List<LiveBlobs> markValues(DatabaseReader snapshot, List<BlobFile> sealedFiles) {
        List<LiveBlobs> files = sealedFiles.stream().map(LiveBlobs::new).toList();
        for (Table table : tables) {
            try (BlobDirectory.FileSet fileSet = log.directory.pinFiles();
                    DatabaseReader.Cursor cursor = snapshot.openCursor(table, NO_KEY, NO_KEY)) {
                while (cursor.advance()) {
                    BlobReference reference = BlobReference.parseRow(cursor.getValue());
                    int index = reference.length() == 0 ? files.size() : fileSet.findFileIndex(reference.address());
                    if (index < files.size()) {
                        files.get(index).addValue(reference);
                    }
                }
            }
        }
        return files;
    }

    long sumLiveBytes(DatabaseReader rows) {
        long liveBytes = 0;
        for (Table table : tables) {
            try (DatabaseReader.Cursor cursor = rows.openCursor(table, NO_KEY, NO_KEY)) {
                while (cursor.advance()) {
                    liveBytes += BlobReference.parseRow(cursor.getValue()).length();
                }
            }
        }
        return liveBytes;
    }

    /**
     * Returns groups of adjacent files whose packing leaves garbage of at most {@code maxGarbageRatio} of the live bytes.
     * Those that need the least free space come first.
     */
    List<List<LiveBlobs>> selectGroups(List<LiveBlobs> files, double maxGarbageRatio) {
        Set<LiveBlobs> selectedFiles = selectFiles(files, maxGarbageRatio);
        long targetBytes = log.getTargetFileBytes();
        List<List<LiveBlobs>> groups = new ArrayList<>();
        List<LiveBlobs> group = new ArrayList<>();
        for (LiveBlobs file : files) {
            boolean included = selectedFiles.contains(file) || file.getLiveBytes() < SMALL_FILE_RATIO * targetBytes;
            if (!included || !fitsGroup(group, file, targetBytes)) {
                groups.add(group);
                group = new ArrayList<>();
            }
            if (included) {
                group.add(file);
            }
        }
        groups.add(group);
        return groups.stream()
                .filter(members -> members.size() > 1 || members.stream().anyMatch(selectedFiles::contains))
                .sorted(Comparator.comparingLong(BlobCollector::sumGroupBytes))
                .toList();
    }

    /** Prefers old files at equal cost, because the values of a recent one are likely to be replaced soon. */
    private Set<LiveBlobs> selectFiles(List<LiveBlobs> files, double maxGarbageRatio) {
        long endAddress = log.directory.findUnusedAddress();
        List<LiveBlobs> rankedFiles = new ArrayList<>(files);
        rankedFiles.sort(Comparator.comparingDouble(file -> -Math.sqrt((double) (endAddress - file.file.startAddress))
                * file.getGarbageBytes()
                / (file.getLiveBytes() + 1)));
        double excessBytes = files.stream()
                .mapToDouble(file -> file.getGarbageBytes() - maxGarbageRatio * file.getLiveBytes())
                .sum();
        Set<LiveBlobs> selectedFiles = new HashSet<>();
        for (LiveBlobs file : rankedFiles) {
            if (excessBytes > 0 || file.getLiveBytes() == 0) {
                selectedFiles.add(file);
                excessBytes -= file.getGarbageBytes();
            }
        }
        return selectedFiles;
    }

    private static boolean fitsGroup(List<LiveBlobs> group, LiveBlobs file, long targetBytes) {
        return group.isEmpty()
                || (sumGroupBytes(group) + file.getLiveBytes() <= targetBytes
                        && file.file.getEndAddress() - group.getFirst().file.startAddress
                                <= LiveBlobs.MAX_ADDRESS_SPAN);
    }

    private static long sumGroupBytes(List<LiveBlobs> files) {
        return files.stream().mapToLong(LiveBlobs::getLiveBytes).sum();
    }
}
