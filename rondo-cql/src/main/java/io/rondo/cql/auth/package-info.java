/** Password login, roles and permissions. */
package io.rondo.cql.auth;
