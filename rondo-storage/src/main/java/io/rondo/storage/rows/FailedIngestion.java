package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * If the sync of an ingestion's manifest record fails, RocksDB deletes its links to the files, although the record may survive. The
 * files themselves are synced by then, and remain in the import directory.
 */
final class FailedIngestion {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailedIngestion.class);

    private static final String MARK = ".after-";
    private static final Pattern MARKED_NAME = Pattern.compile(Pattern.quote(MARK) + "(\\d+)$");

    private FailedIngestion() {}

    /** Renames files just before their ingestion, so that none is taken for an older table file. Returns the new paths. */
    static List<Path> markFiles(List<Path> files, long highestFileNumber) throws IOException {
        List<Path> markedFiles = new ArrayList<>();
        for (Path file : files) {
            markedFiles.add(Path.of(file + MARK + highestFileNumber));
            DurableFiles.move(file, markedFiles.getLast());
        }
        return markedFiles;
    }

    /** Replaces missing table files with their marked originals, and returns whether there were any. */
    static boolean restoreFiles(DatabaseDirectory directory, RocksDB database, Options options) throws IOException {
        List<? extends SstFileMetaData> descriptions = database.getLiveFilesMetaData();
        boolean hasRestoredFile = false;
        for (Path importFile : directory.listImports()) {
            Matcher mark = MARKED_NAME.matcher(importFile.toString());
            if (!mark.find()) {
                continue;
            }
            long sizeBytes = Files.size(importFile);
            for (SstFileMetaData description : descriptions) {
                Path tableFile = directory.getTableFile(description);
                if (description.size() == sizeBytes
                        && GuardedDatabase.parseFileNumber(description.fileName()) > Long.parseLong(mark.group(1))
                        && !DurableFiles.exists(tableFile)
                        && isWithinBounds(importFile, description, options)) {
                    DurableFiles.move(importFile, tableFile);
                    LOGGER.warn("Restored {} from {}, whose ingestion had failed", tableFile, importFile);
                    hasRestoredFile = true;
                    break;
                }
            }
        }
        return hasRestoredFile;
    }

    /** Tells the files of one ingestion apart. The iterator skips tombstones, so the first row need not have the smallest key. */
    private static boolean isWithinBounds(Path file, SstFileMetaData description, Options options) throws IOException {
        try (SstFileReader reader = new SstFileReader(options);
                ReadOptions readOptions = new ReadOptions()) {
            reader.open(file.toString());
            try (SstFileReaderIterator rows = reader.newIterator(readOptions.setTotalOrderSeek(true))) {
                rows.seekToFirst();
                rows.status();
                return rows.isValid()
                        && Keys.ORDER.compare(rows.key(), description.smallestKey()) >= 0
                        && Keys.ORDER.compare(rows.key(), description.largestKey()) <= 0;
            }
        } catch (RocksDBException e) {
            if (GuardedDatabase.hasCode(e, Status.Code.Corruption)) {
                return false;
            }
            throw GuardedDatabase.translateException(e);
        }
    }
}
