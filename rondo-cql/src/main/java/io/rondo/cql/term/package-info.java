/** Typed expressions, which the coordinator evaluates: constants, bind markers, columns and functions. */
package io.rondo.cql.term;
