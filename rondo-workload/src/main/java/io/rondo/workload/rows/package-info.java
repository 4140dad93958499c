/** Workloads for request and data shapes that the main workload lacks. */
@NullMarked
package io.rondo.workload.rows;

import org.jspecify.annotations.NullMarked;
