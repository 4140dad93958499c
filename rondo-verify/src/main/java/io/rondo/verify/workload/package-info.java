/** Statements whose results reveal enough for an exact check, and their translation into a history's terms. */
package io.rondo.verify.workload;
