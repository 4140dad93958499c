/** The CPU time that background work may take from requests. */
package io.rondo.storage.budget;
