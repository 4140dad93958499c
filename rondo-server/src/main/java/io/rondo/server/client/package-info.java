/** The CQL native protocol, version 4, over Netty. */
package io.rondo.server.client;
