/** Connects to a cluster, sends the operations of a workload and measures them. */
@NullMarked
package io.rondo.workload.load;

import org.jspecify.annotations.NullMarked;
