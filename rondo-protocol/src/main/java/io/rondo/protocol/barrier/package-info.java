/** Barriers, which establish completeness, and the eviction and journal truncation that completeness allows. */
package io.rondo.protocol.barrier;
