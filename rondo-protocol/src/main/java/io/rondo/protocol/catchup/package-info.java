/** Copies a range to a replica that is new, or that the watermark has passed. */
package io.rondo.protocol.catchup;
