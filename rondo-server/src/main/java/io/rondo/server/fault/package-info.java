/** Network and clock faults for tests, which exist only in a node started with a fault file. */
package io.rondo.server.fault;
