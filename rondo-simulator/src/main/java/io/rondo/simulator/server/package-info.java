/** The production request path of a node, from its client sockets to its engines, on simulated threads. */
package io.rondo.simulator.server;
