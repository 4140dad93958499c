package io.rondo.cql.syntax;

import java.util.List;

/** A type as written: {@code int}, {@code map<text, int>}, {@code frozen<shop.address>}. */
public record TypeName(QualifiedName name, List<TypeName> arguments) {}
