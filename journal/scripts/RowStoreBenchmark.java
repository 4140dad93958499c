import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageHost;
import io.rondo.storage.StorageMetric;
import io.rondo.storage.StorageOptions;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Runs one replica's share of the main job against one loop's storage: every write, and a third of the reads. It prints, for each
 * kind of thread, the CPU time for an operation of the cluster (times three replicas) and the bytes written for each byte changed.
 *
 * <pre>java -cp 'LIB/*' RowStoreBenchmark.java DIRECTORY PLAYERS MEMORY_MIB zipf|online MILLION_OPERATIONS</pre>
 */
public final class RowStoreBenchmark implements StorageHost {
    private static final int ROWS_PER_PLAYER = 21;
    private static final int VALUE_BYTES = 200;
    private static final int KEY_BYTES = 23;
    private static final int OUTCOME_BYTES = 42;
    private static final int MAX_PENDING_READS = 256;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[][] values = new byte[4096][VALUE_BYTES];
    private Storage storage;
    private Journal journal;
    private RowStore rows;
    private int pendingReadCount;
    private long writeCount;
    private long maxDiskBytes;

    public static void main(String[] arguments) throws Exception {
        new RowStoreBenchmark().run(arguments);
    }

    private void run(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[0]));
        int playerCount = Integer.parseInt(arguments[1]);
        boolean isZipf = arguments[3].equals("zipf");
        long operationCount = Long.parseLong(arguments[4]) * 1_000_000;
        for (byte[] value : values) {
            random.nextBytes(value);
        }
        storage = Storage.open(new StorageOptions(directory, 1, Long.parseLong(arguments[2]) << 20), this);
        journal = storage.getJournal(0);
        rows = storage.getRowStore(0);
        journal.replay((_, _) -> {});
        // In token order, so that the rows reach the last level without compactions.
        for (long token : java.util.stream.LongStream.range(0, playerCount).map(HashCommon::murmurHash3).sorted().toArray()) {
            for (int row = 0; row < ROWS_PER_PLAYER; row++) {
                writeRow(token, row);
            }
            runTasks();
        }
        runOperations(0, operationCount / 2, playerCount, isZipf);
        Map<String, long[]> before = readThreadCounters();
        long hitCount = storage.getMetric(StorageMetric.ROW_CACHE_READS);
        long missCount = storage.getMetric(StorageMetric.ROW_FILE_READS);
        long startNanos = System.nanoTime();
        writeCount = 0;
        maxDiskBytes = 0;
        runOperations(operationCount / 2, operationCount * 3 / 2, playerCount, isZipf);
        System.out.printf(
                "ops/s=%.0f hits/op=%.3f misses/op=%.3f space=%.2fx",
                operationCount * 1e9 / (System.nanoTime() - startNanos),
                (storage.getMetric(StorageMetric.ROW_CACHE_READS) - hitCount) * 3.0 / operationCount,
                (storage.getMetric(StorageMetric.ROW_FILE_READS) - missCount) * 3.0 / operationCount,
                (double) maxDiskBytes / playerCount / ROWS_PER_PLAYER / (KEY_BYTES + VALUE_BYTES));
        readThreadCounters().forEach((name, counters) -> {
            long[] old = before.getOrDefault(name, new long[3]);
            System.out.printf(" %s=%.2fus", name, (counters[0] - old[0]) * 3e-3 / operationCount);
            if (name.startsWith("ro")) {
                System.out.printf("/%.2fx", (double) (counters[1] - old[1]) / writeCount / (KEY_BYTES + VALUE_BYTES + OUTCOME_BYTES));
            } else if (name.startsWith("storage")) {
                System.out.printf("/%.2freads", (counters[2] - old[2]) * 3.0 / operationCount);
            }
        });
        System.out.println();
        io.rondo.storage.linux.SystemCall.EXIT_GROUP.call(0, 0);
    }

    /** "online": 90% of the operations go to a tenth of the players, of whom one is replaced every 200 operations. */
    private void runOperations(long firstIndex, long endIndex, int playerCount, boolean isZipf) throws Exception {
        for (long index = firstIndex; index < endIndex; index++) {
            long player = isZipf
                    ? (long) Math.pow(playerCount, random.nextDouble())
                    : random.nextInt(10) == 0 ? random.nextInt(playerCount) : index / 200 + random.nextInt(playerCount / 10);
            long token = HashCommon.murmurHash3(player % playerCount);
            int kind = random.nextInt(100);
            int row = kind < 25 || kind >= 85 ? 0 : random.nextInt(1, ROWS_PER_PLAYER);
            if (index % 3 == 0 && (kind < 60 || kind >= 85)) {
                boolean isSlice = kind >= 50 && kind < 60;
                readRows(isSlice ? new Span(createKey(token, 1), createKey(token, 255), false, 20, 1 << 20) : Span.ofKey(createKey(token, row)));
            }
            if (kind >= 60) {
                byte[] outcomeKey = ByteBuffer.wrap(Keys.allocate(token, 23)).put(8, Keys.WRITE_ONCE_KIND).putLong(9, index << 20).putLong(17, random.nextLong()).array();
                rows.write(journal.append(buffer -> buffer.writeByte(1)), List.of(new Write.Put(outcomeKey, new byte[OUTCOME_BYTES - outcomeKey.length])));
                writeRow(token, row);
            }
            if (index % 64 == 0) {
                runTasks();
            }
            if (index % 65536 == 0) {
                maxDiskBytes = Math.max(maxDiskBytes, storage.getMetric(StorageMetric.ROW_DISK_BYTES));
            }
        }
    }

    private void readRows(Span span) {
        pendingReadCount++;
        rows.read(List.of(span), RowStore.MAX_READ_BYTES, pages -> {
            pendingReadCount--;
            if (pages.getFirst().rows().size() != (span.end() == null ? 1 : 20)) {
                throw new AssertionError("wrong number of rows: " + pages.getFirst().rows().size());
            }
        });
    }

    private void writeRow(long token, int row) {
        byte[] value = values[random.nextInt(values.length)];
        rows.write(journal.append(buffer -> buffer.writeBytes(value)), List.of(new Write.Put(createKey(token, row), value)));
        if (++writeCount % 1024 == 0) {
            journal.requestSync();
        }
        if (writeCount % 65536 == 0) {
            journal.release(journal.getSyncedPosition());
        }
    }

    private void runTasks() throws InterruptedException {
        while (!tasks.isEmpty() || pendingReadCount > MAX_PENDING_READS || rows.isBacklogged()) {
            Runnable task = tasks.poll(1, TimeUnit.MILLISECONDS);
            if (task == null) {
                journal.requestSync();
            } else {
                task.run();
            }
        }
    }

    private static byte[] createKey(long token, int row) {
        byte[] key = Keys.allocate(token, KEY_BYTES - Keys.TOKEN_LENGTH);
        return ByteBuffer.wrap(key).put(8, (byte) 3).putLong(11, token).putInt(19, row).array();
    }

    /** Nanoseconds on a CPU, bytes written and read calls, by the name of the thread. */
    private static Map<String, long[]> readThreadCounters() throws IOException {
        Map<String, long[]> counters = new TreeMap<>();
        for (Path thread : Files.list(Path.of("/proc/self/task")).toList()) {
            if (Files.exists(thread)) {
                String name = Files.readString(thread.resolve("comm")).strip().replaceAll("-\\d*$", "");
                if (name.matches("java|row-writer|rocksdb:(low|high)|storage-lookup")) {
                    List<String> io = Files.readAllLines(thread.resolve("io"));
                    long[] sums = counters.computeIfAbsent(name.replace("java", "loop"), _ -> new long[3]);
                    sums[0] += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
                    sums[1] += Long.parseLong(io.get(1).split(" ")[1]);
                    sums[2] += Long.parseLong(io.get(2).split(" ")[1]);
                }
            }
        }
        return counters;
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
