package io.rondo.cli.shell;

import java.io.BufferedReader;
import java.io.IOException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** Tells whether the fields of a record were quoted, which the parser does not report, from a second reader of the file. */
final class CsvQuoting {
    private final BufferedReader reader;
    private final CSVFormat format;
    private long position;

    /** @param reader at the same character as the parser's reader when the parser starts */
    CsvQuoting(BufferedReader reader, CSVFormat format) {
        this.reader = reader;
        this.format = format;
    }

    /** Whether every field of {@code record} is null or quoted, as in an export. Takes the records in file order. */
    boolean isFullyQuoted(CSVRecord record) throws IOException {
        position += reader.skip(record.getCharacterPosition() - position);
        String expected = format.format((Object[]) record.values());
        reader.mark(expected.length());
        int matchedCount = 0;
        while (matchedCount < expected.length() && reader.read() == expected.charAt(matchedCount)) {
            matchedCount++;
        }
        reader.reset();
        return matchedCount == expected.length();
    }
}
