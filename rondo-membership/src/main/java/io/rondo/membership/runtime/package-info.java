/** What the components of one node's membership share. */
package io.rondo.membership.runtime;
