/** Stores of immutable objects: a directory or an S3 bucket. */
package io.rondo.archive.store;
