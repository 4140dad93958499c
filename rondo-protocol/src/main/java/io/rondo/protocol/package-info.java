/** Ring, consensus, execution order, recovery, barriers and catch-up, without I/O. */
package io.rondo.protocol;
