/** Scenarios, and runs of them on a local or an existing cluster. */
package io.rondo.verify.run;
