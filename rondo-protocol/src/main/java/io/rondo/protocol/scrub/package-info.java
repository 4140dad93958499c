/** Compares replicas in the background. */
package io.rondo.protocol.scrub;
