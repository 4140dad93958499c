/** What an archive holds: the times that it can restore, its gaps, and the objects that it needs. */
package io.rondo.archive.catalog;
