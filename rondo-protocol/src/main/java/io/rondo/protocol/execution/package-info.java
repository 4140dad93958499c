/** Turns committed transactions into outcomes. */
package io.rondo.protocol.execution;
