import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageHost;
import io.rondo.storage.StorageMetric;
import io.rondo.storage.StorageOptions;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures the start and the memory of a large row store. The values are zeros, so the files are a tenth of the rows' size, and
 * have the indexes and filters of the full size. Evict the files from the page cache between the two commands.
 *
 * <pre>java -cp 'LIB/*' LargeStoreBenchmark.java load|open DIRECTORY GIGABYTES MEMORY_MIB</pre>
 */
public final class LargeStoreBenchmark implements StorageHost {
    private static final int ROWS_PER_TOKEN = 20;
    private static final int KEY_BYTES = 23;
    private static final byte[] VALUE = new byte[200];
    private static final int TOKENS_PER_APPEND = Integer.getInteger("tokensPerAppend", 1000);
    /** By default about 128 MB of rows, like a file of the last level. */
    private static final int APPENDS_PER_FILE = 29;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private Storage storage;
    private Journal journal;
    private RowStore rows;
    private long tokenCount;

    public static void main(String[] arguments) throws Exception {
        new LargeStoreBenchmark().run(arguments);
        io.rondo.storage.linux.SystemCall.EXIT_GROUP.call(0, 0);
    }

    private void run(String[] arguments) throws Exception {
        int tokensPerFile = TOKENS_PER_APPEND * APPENDS_PER_FILE;
        tokenCount = Long.parseLong(arguments[2]) * 1_000_000_000 / ROWS_PER_TOKEN / (KEY_BYTES + VALUE.length) / tokensPerFile * tokensPerFile;
        org.rocksdb.RocksDB.loadLibrary();
        long startNanos = System.nanoTime();
        Path directory = Files.createDirectories(Path.of(arguments[1]));
        storage = Storage.open(new StorageOptions(directory, 1, Long.parseLong(arguments[3]) << 20), this);
        journal = storage.getJournal(0);
        rows = storage.getRowStore(0);
        journal.replay((_, _) -> {});
        if (arguments[0].equals("load")) {
            for (long index = 0; index < tokenCount; index += tokensPerFile) {
                loadFile(index);
            }
            flushOneRow();
            storage.close();
            return;
        }
        System.out.printf("open=%.2fs", (System.nanoTime() - startNanos) / 1e9);
        readRow(0);
        flushOneRow();
        System.out.printf(" first-read-and-flush=%.2fs read-by-then=%dMB", (System.nanoTime() - startNanos) / 1e9, readCounter("io", "rchar") >> 20);
        long indexBytes;
        do {
            indexBytes = storage.getMetric(StorageMetric.ROW_INDEX_BYTES);
            Thread.sleep(2000);
        } while (indexBytes != storage.getMetric(StorageMetric.ROW_INDEX_BYTES));
        System.out.printf(" index=%dMiB native-resident=%dMiB", indexBytes >> 20, (readCounter("status", "RssAnon") >> 10) - (Runtime.getRuntime().totalMemory() >> 20));
        long callCount = readCounter("io", "syscr");
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 10_000; index++) {
            readRow(random.nextLong(tokenCount));
        }
        System.out.printf(" reads-for-a-row=%.2f descriptors=%d%n", (readCounter("io", "syscr") - callCount) / 1e4, Files.list(Path.of("/proc/self/fd")).count());
    }

    private void loadFile(long firstIndex) throws Exception {
        RowFile file = rows.createFile();
        for (long start = firstIndex; start < firstIndex + TOKENS_PER_APPEND * APPENDS_PER_FILE; start += TOKENS_PER_APPEND) {
            List<Write.Put> puts = new ArrayList<>();
            for (int index = 0; index < TOKENS_PER_APPEND * ROWS_PER_TOKEN; index++) {
                puts.add(new Write.Put(createKey(start + index / ROWS_PER_TOKEN, index % ROWS_PER_TOKEN), VALUE));
            }
            await(done -> file.append(puts, done));
        }
        await(file::finish);
        await(done -> file.ingest(appendRecord(), _ -> done.run()));
    }

    private void flushOneRow() throws Exception {
        long position = appendRecord();
        rows.write(position, List.of(new Write.Put(createKey(0, 0), VALUE)));
        await(done -> rows.flush(position, appendRecord(), done));
    }

    private void readRow(long tokenIndex) throws Exception {
        await(done -> rows.read(List.of(Span.ofKey(createKey(tokenIndex, 7))), pages -> {
            if (pages.getFirst().rows().size() != 1) {
                throw new AssertionError("the row of token number " + tokenIndex + " is missing");
            }
            done.run();
        }));
    }

    private long appendRecord() {
        return journal.append(buffer -> buffer.writeByte(1));
    }

    private void await(Consumer<Runnable> operation) throws InterruptedException {
        boolean[] isDone = {false};
        operation.accept(() -> isDone[0] = true);
        while (!isDone[0]) {
            Runnable task = tasks.poll(1, TimeUnit.MILLISECONDS);
            if (task == null) {
                journal.requestSync();
            } else {
                task.run();
            }
        }
    }

    private byte[] createKey(long tokenIndex, int row) {
        long token = Long.MIN_VALUE + tokenIndex * Long.divideUnsigned(-1, tokenCount);
        return ByteBuffer.wrap(Keys.allocate(token, KEY_BYTES - Keys.TOKEN_LENGTH)).put(8, (byte) 3).put(9, (byte) 1).putLong(11, token).putInt(19, row).array();
    }

    private static long readCounter(String fileName, String name) throws Exception {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream().filter(line -> line.startsWith(name + ":")).mapToLong(line -> Long.parseLong(line.split("\\s+")[1])).sum();
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        tasks.add(task);
    }

    public void wakeLoop(int loopIndex) {}

    @Override
    public void onFatalError(Throwable cause) {
        cause.printStackTrace();
        io.rondo.storage.linux.SystemCall.EXIT_GROUP.call(1, 0);
    }
}
