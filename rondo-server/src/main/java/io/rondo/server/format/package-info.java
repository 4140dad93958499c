/** Serialization that several packages of the server and the command line share. */
package io.rondo.server.format;
