/** The results of a run and their text form. */
@NullMarked
package io.rondo.workload.report;

import org.jspecify.annotations.NullMarked;
