/** Plans and runs SELECT. */
package io.rondo.cql.select;
