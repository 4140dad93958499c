/** Facilities of Linux that the JDK does not offer. */
package io.rondo.storage.linux;
