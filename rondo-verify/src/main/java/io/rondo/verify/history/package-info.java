/** What clients sent and received, and the faults that were in effect. All times are on the recorder's one clock. */
package io.rondo.verify.history;
