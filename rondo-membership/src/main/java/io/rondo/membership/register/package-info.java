/** Versioned values in the metadata partition, and their caches. */
package io.rondo.membership.register;
