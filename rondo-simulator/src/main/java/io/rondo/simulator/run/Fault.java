package io.rondo.simulator.run;

/** The kinds of fault. Each run enables a random subset, because one kind can hide the bugs that another reveals. */
public enum Fault {
    LOSS,
    DUPLICATION,
    /** Short random delays. */
    REORDERING,
    /** A few messages arrive after barriers, evictions and restarts have passed. */
    LONG_DELAY,
    /** Messages of one type are lost or delayed, at one node or at all. */
    MESSAGE_TYPE_OUTAGE,
    /** A random set of combinations of message type, sender and receiver is lost or delayed. */
    SELECTIVE_OUTAGE,
    PARTITION,
    ONE_WAY_PARTITION,
    /** One direction of one link fails, so that connectivity is not transitive. */
    LINK_FAILURE,
    /** A node is cut off, and after its return the newer topologies reach its engines last. */
    STALE_RETURN,
    FALSE_SUSPICION,
    PAUSE,
    /** Each message costs CPU time, so that queues build up. */
    SLOW_CPU,
    SLOW_SYNC,
    /** A sync fails, and the process runs on without a journal until it is restarted. */
    DISK_FAILURE,
    ROW_STORE_BACKLOG,
    /** A node loses the rows of a key interval, if they stay intact on a majority of their replicas. */
    ROW_DAMAGE,
    /** One node raises the schema fence, which spreads with its messages. */
    SCHEMA_CHANGE,
    /** A clock jumps by up to a few barrier intervals. */
    CLOCK_SKEW,
    /** A clock jumps by up to a year. */
    CLOCK_JUMP,
    /** The clocks of two or all zones jump together by up to a year, in half of the cases during a full stop. */
    SHARED_CLOCK_JUMP,
    CRASH,
    /** Any number of nodes crash together. */
    MULTIPLE_CRASH
}
