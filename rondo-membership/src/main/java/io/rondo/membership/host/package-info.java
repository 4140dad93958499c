/** The interfaces through which the server or the simulator supplies I/O to membership. */
package io.rondo.membership.host;
