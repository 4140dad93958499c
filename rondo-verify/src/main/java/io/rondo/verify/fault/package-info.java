/** Controls a local cluster through the {@code cluster} commands and its files, and records the faults. */
package io.rondo.verify.fault;
