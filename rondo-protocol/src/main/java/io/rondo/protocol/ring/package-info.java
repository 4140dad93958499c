/** Token ranges and the nodes that replicate them. */
package io.rondo.protocol.ring;
