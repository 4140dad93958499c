/** The main workload: reads, slices, plain writes and CAS on wallets and inventories. */
@NullMarked
package io.rondo.workload.diorama;

import org.jspecify.annotations.NullMarked;
