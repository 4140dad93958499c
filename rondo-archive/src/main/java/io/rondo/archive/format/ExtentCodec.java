package io.rondo.archive.format;

import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.LogInterval;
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

    /** An entry starts with its time and the length of the rest, which has the timestamp's other fields, the writes and the change records. */
    public static byte[] encodeEntries(List<LogEntry> entries) {
        ByteWriter buffer = new ByteWriter();
        ByteWriter body = new ByteWriter();
        for (LogEntry entry : entries) {
            Timestamp timestamp = entry.timestamp();
            body.clear();
            body.writeLong(timestamp.origin()).writeLong(timestamp.sequence());
            body.writeList(entry.writes(), RowCodec::writeWrite).writeBytes(entry.changes());
            buffer.writeLong(timestamp.micros()).writeBytes(body.toArray());
        }
        return buffer.toArray();
    }

    /** The entries of {@code interval} with a cluster time below {@code endMicros}. It skips most others without decoding them. */
    public static List<LogEntry> decodeEntries(byte[] contents, LogInterval interval, long endMicros) {
        long lowestMicros = interval.fromMicros();
        List<LogEntry> entries = new ArrayList<>();
        for (ByteReader buffer = new ByteReader(contents); buffer.isReadable(); ) {
            long micros = buffer.readLong();
            int length = buffer.readVarint();
            if (micros < lowestMicros || Timestamp.toClusterMicros(micros) >= endMicros) {
                buffer.skip(length);
            } else {
                Timestamp timestamp = new Timestamp(micros, buffer.readLong(), buffer.readLong());
                LogEntry entry = new LogEntry(timestamp, buffer.readList(RowCodec::readWrite), buffer.readBytes());
                if (entry.isIn(interval)) {
                    entries.add(entry);
                }
            }
        }
        return entries;
    }
}
