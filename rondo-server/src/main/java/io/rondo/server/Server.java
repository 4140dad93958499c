package io.rondo.server;

import io.rondo.membership.host.CorruptFileException;
import io.rondo.server.config.ConfigException;
import io.rondo.server.config.NodeConfig;
import io.rondo.server.disk.DataDirectory;
import io.rondo.server.disk.Identity;
import io.rondo.server.disk.InvalidDiskException;
import io.rondo.server.loop.Sockets;
import io.rondo.storage.CorruptStorageException;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageOptions;
import io.rondo.storage.linux.SystemCall;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node until it is stopped, removed or fails. A node whose disk is invalid starts again with an empty one. */
public final class Server {
    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

    @FunctionalInterface
    interface NodeRunner {
        void runNode(DataDirectory directory) throws IOException, InterruptedException;
    }

    private final NodeConfig config;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile boolean hasOpenStorage;

    public Server(NodeConfig config) {
        this.config = config;
    }

    /**
     * Returns after a graceful stop. After an exception the caller must end the process: threads and files are left as
     * they are, like in a crash, since their state cannot be trusted.
     */
    public void run() throws IOException, InterruptedException {
        try {
            DataDirectory directory = DataDirectory.lock(config.dataDirectory());
            config.seedResolver().startRetries();
            // This port opens last. A new node would otherwise become a replica, and then exit.
            Sockets.checkCanListen(
                    config.getSocketAddress(config.getDescriptor().clientPort()));
            runWithOneQuarantine(directory, this::runNode);
            directory.close();
        } finally {
            stopped.countDown();
        }
    }

    /** A further quarantine would make the cluster copy the same ranges to a failing disk again and again. */
    static void runWithOneQuarantine(DataDirectory directory, NodeRunner runner)
            throws IOException, InterruptedException {
        for (boolean hasQuarantined = false; ; hasQuarantined = true) {
            try {
                runner.runNode(directory);
                return;
            } catch (IOException | RuntimeException e) {
                Throwable damage = findDiskDamage(e).orElse(null);
                if (damage == null) {
                    throw e;
                } else if (hasQuarantined) {
                    throw new RepeatedDamageException(damage);
                }
                LOGGER.error("The data directory is invalid: {}", damage.getMessage());
                LOGGER.error("Moved its files to {}; joining as a new node", directory.quarantine());
            }
        }
    }

    /** Drains the clients and waits until {@link #run} has ended. Thread-safe. */
    public void stop() throws InterruptedException {
        stopRequest.complete(true);
        stopped.await();
    }

    /**
     * Ends the process with {@code exitCode} if a failure has left the storage open. Call it after {@link #stop}. The JVM's own exit runs
     * RocksDB's static destructors, which wait forever for a compaction that calls into the stopped JVM.
     */
    public void exitIfFailed(int exitCode) {
        if (hasOpenStorage) {
            SystemCall.EXIT_GROUP.call(exitCode, 0);
        }
    }

    private void runNode(DataDirectory directory) throws IOException, InterruptedException {
        Identity identity = loadIdentity(directory);
        CompletableFuture<Boolean> termination = stopRequest.copy();
        LoopGroup loops = new LoopGroup(identity.loopCount(), termination::completeExceptionally);
        Storage storage = Storage.open(
                new StorageOptions(directory.getPath(), identity.loopCount(), config.storageMemoryBytes()), loops);
        hasOpenStorage = true;
        try {
            RunningNode node = new RunningNode(config, directory, identity, loops, storage, termination);
            node.start();
            node.awaitTermination();
            node.stop();
        } catch (RuntimeException e) {
            if (findDiskDamage(e).isPresent()) {
                loops.stop();
                closeDamagedStorage(storage);
            }
            throw e;
        }
        storage.close();
        hasOpenStorage = false;
        LOGGER.info("Stopped");
    }

    private Identity loadIdentity(DataDirectory directory) throws IOException {
        Integer loopCount = config.loopCount();
        int processorCount = Math.min(Runtime.getRuntime().availableProcessors(), NodeConfig.MAX_LOOP_COUNT);
        int newLoopCount = Objects.requireNonNullElse(loopCount, processorCount);
        Identity identity = directory.loadIdentity(newLoopCount);
        if (identity.runs().isEmpty() && identity.loopCount() != newLoopCount) {
            LOGGER.info(
                    "Moved the files of an earlier start with {} event loops, which joined no cluster, to {}",
                    identity.loopCount(),
                    directory.quarantine());
            return directory.loadIdentity(newLoopCount);
        }
        if (loopCount != null && loopCount != identity.loopCount()) {
            throw new ConfigException("loop_count is %d, but %s joined its cluster with %d, which cannot change"
                    .formatted(loopCount, directory.getPath(), identity.loopCount()));
        }
        return identity;
    }

    private static void closeDamagedStorage(Storage storage) {
        try {
            storage.close();
        } catch (IOException e) {
            LOGGER.warn("Closing the damaged storage failed", e);
        }
    }

    private static Optional<Throwable> findDiskDamage(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(cause -> cause instanceof InvalidDiskException
                        || cause instanceof CorruptStorageException
                        || cause instanceof CorruptFileException)
                .findFirst();
    }
}
