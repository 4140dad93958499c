/** Recognizes expensive requests, and runs them so that they do not delay cheap ones. See journal/expensive-requests.md. */
package io.rondo.cql.priority;
