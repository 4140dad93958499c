/** Checks of single answers that run during the load, in constant memory for each row. */
@NullMarked
package io.rondo.workload.check;

import org.jspecify.annotations.NullMarked;
