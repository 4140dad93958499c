package io.rondo.verify.fault;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** Injects one fault, holds it for a while and ends it. */
@FunctionalInterface
public interface FaultAction {
    void injectFault(FaultInjector injector, RandomGenerator random) throws IOException, InterruptedException;
}
