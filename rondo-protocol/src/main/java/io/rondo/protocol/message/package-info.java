/** The messages between engines, with their encoding and routing. */
package io.rondo.protocol.message;
