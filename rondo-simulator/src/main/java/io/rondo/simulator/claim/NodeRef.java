package io.rondo.simulator.claim;

import io.rondo.protocol.txn.TxnRef;

/** A transaction on one token of one node. */
record NodeRef(int nodeId, TxnRef ref) {}
