package io.rondo.archive.format;

import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The contents of extents: rows in a base copy, and entries in the log. Neither has a count, so extents can be concatenated. */
public final class ExtentCodec {
    private ExtentCodec() {}

    public static byte[] encodeRows(List<Row> rows) {
        ByteWriter buffer = new ByteWriter();
        rows.forEach(row -> RowCodec.writeRow(buffer, row));
        return buffer.toArray();
    }

    public static void readRows(byte[] contents, WriteSource.Visitor visitor) throws IOException, InterruptedException {
        for (ByteReader buffer = new ByteReader(contents); buffer.isReadable(); ) {
            visitor.visitWrite(new Write.Put(buffer.readBytes(), buffer.readBytes()));
        }
    }

    /** An entry is its timestamp, its writes, and its change records, which a restore ignores. */
    public static byte[] encodeEntries(List<LogEntry> entries) {
        ByteWriter buffer = new ByteWriter();
        for (LogEntry entry : entries) {
            Timestamp timestamp = entry.timestamp();
            buffer.writeLong(timestamp.micros()).writeLong(timestamp.origin()).writeLong(timestamp.sequence());
            buffer.writeList(entry.writes(), RowCodec::writeWrite).writeBytes(entry.changes());
        }
        return buffer.toArray();
    }

    public static List<LogEntry> decodeEntries(byte[] contents) {
        List<LogEntry> entries = new ArrayList<>();
        for (ByteReader buffer = new ByteReader(contents); buffer.isReadable(); ) {
            Timestamp timestamp = new Timestamp(buffer.readLong(), buffer.readLong(), buffer.readLong());
            entries.add(new LogEntry(timestamp, buffer.readList(RowCodec::readWrite), buffer.readBytes()));
        }
        return entries;
    }
}
