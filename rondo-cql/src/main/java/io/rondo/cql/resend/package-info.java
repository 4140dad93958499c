/** How a coordinator decides whether a write without a request ID is new, or a driver's copy. See docs/resends.md. */
package io.rondo.cql.resend;
