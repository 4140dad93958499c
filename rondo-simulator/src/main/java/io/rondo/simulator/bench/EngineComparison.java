package io.rondo.simulator.bench;

import java.io.File;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Runs the {@link EngineBenchmark} of several builds in one process. They take turns of about 0.2 s, so that a change in the speed of
 * the machine affects all alike.
 */
public final class EngineComparison {
    private static final int OPERATIONS_PER_TURN = 50_000;
    private static final int WARM_UP_TURN_COUNT = 20;
    private static final int TURN_COUNT = 40;

    private EngineComparison() {}

    /** Each argument is the class path of one build. */
    public static void main(String[] classPaths) throws ReflectiveOperationException, MalformedURLException {
        List<IntFunction<?>> benchmarks = new ArrayList<>();
        for (String classPath : classPaths) {
            benchmarks.add(loadBenchmark(classPath));
        }
        double[][] means = new double[classPaths.length][EngineBenchmark.COST_NAMES.size()];
        for (int turn = -WARM_UP_TURN_COUNT; turn < TURN_COUNT; turn++) {
            for (int build = 0; build < means.length; build++) {
                double[] costs = (double[]) benchmarks.get(build).apply(OPERATIONS_PER_TURN);
                for (int index = 0; turn >= 0 && index < costs.length; index++) {
                    means[build][index] += costs[index] / TURN_COUNT;
                }
            }
        }
        for (int build = 0; build < means.length; build++) {
            System.out.printf("build %d: %.3f of the first's CPU time", build + 1, means[build][0] / means[0][0]);
            for (int index = 0; index < means[build].length; index++) {
                System.out.printf(", %.5g %s", means[build][index], EngineBenchmark.COST_NAMES.get(index));
            }
            System.out.println();
        }
    }

    private static IntFunction<?> loadBenchmark(String classPath)
            throws ReflectiveOperationException, MalformedURLException {
        List<URL> urls = new ArrayList<>();
        for (String element : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(element).toUri().toURL());
        }
        ClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        return (IntFunction<?>) loader.loadClass(EngineBenchmark.class.getName())
                .getConstructor()
                .newInstance();
    }
}
