/** The load generator. */
package io.rondo.workload;
