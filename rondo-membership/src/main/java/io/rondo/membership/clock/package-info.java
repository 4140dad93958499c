/** The estimate of cluster time. */
package io.rondo.membership.clock;
