/** CQL data types. A value is a byte array in the serialization of native protocol v4. */
package io.rondo.cql.type;
