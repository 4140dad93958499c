package io.rondo.cql.syntax;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;

/**
 * ANTLR's cache of parsing decisions, with a bound. Its own static one keeps a state for each nesting that it has ever seen.
 * A full cache is replaced by an empty one. Thread-safe.
 */
final class PredictionCache {
    /** About 10 MB. The statements of an application need a few thousand. */
    static final int MAX_CONFIG_COUNT = 100_000;

    /** The size of a state's table of edges, in configurations. */
    private static final int CONFIGS_PER_STATE = 10;

    private static final AtomicReference<PredictionCache> CURRENT = new AtomicReference<>(new PredictionCache());

    private final DFA[] decisions = new DFA[CqlParser._ATN.getNumberOfDecisions()];
    private final PredictionContextCache contexts = new PredictionContextCache();
    private final AtomicInteger configCount = new AtomicInteger();

    private PredictionCache() {
        Arrays.setAll(decisions, index -> new DFA(CqlParser._ATN.getDecisionState(index), index));
    }

    /** Makes {@code parser} use the current cache from its next decision on. */
    static void attachTo(Parser parser) {
        parser.setInterpreter(requireNonNull(CURRENT.get()).new Simulator(parser));
    }

    private final class Simulator extends ParserATNSimulator {
        Simulator(Parser parser) {
            super(parser, CqlParser._ATN, decisions, contexts);
        }

        /** The lookahead of a single decision can fill the cache, so the rest of that decision is not stored. */
        @Override
        @SuppressWarnings("ReferenceEquality")
        protected DFAState addDFAEdge(DFA dfa, DFAState from, int tokenType, DFAState to) {
            if (configCount.get() < MAX_CONFIG_COUNT) {
                DFAState stored = super.addDFAEdge(dfa, from, tokenType, to);
                configCount.addAndGet(stored == to && to != ERROR ? to.configs.size() + CONFIGS_PER_STATE : 0);
                return stored;
            }
            if (parser.getInterpreter() == this) {
                CURRENT.compareAndSet(PredictionCache.this, new PredictionCache());
                attachTo(parser);
            }
            return to;
        }
    }
}
