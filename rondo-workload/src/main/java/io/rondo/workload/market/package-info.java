/** The trade and drop workloads, which move coins and items and check that both are conserved. */
@NullMarked
package io.rondo.workload.market;

import org.jspecify.annotations.NullMarked;
