/** The journal and the row store. */
package io.rondo.storage;
