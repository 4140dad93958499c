package io.rondo.cql.interpreter;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The columns of every generated table. */
enum Column {
    PARTITION(Kind.KEY, Type.INT),
    POSITION(Kind.KEY, Type.INT),
    STATIC_INT(Kind.STATIC, Type.INT),
    STATIC_BIGINT(Kind.STATIC, Type.BIGINT),
    TINY(Kind.REGULAR, Type.TINYINT),
    INDEXED(Kind.REGULAR, Type.INT),
    LARGE(Kind.REGULAR, Type.BIGINT),
    SINGLE(Kind.REGULAR, Type.FLOAT),
    PRECISE(Kind.REGULAR, Type.DOUBLE),
    EXACT(Kind.REGULAR, Type.DECIMAL),
    BALANCES(Kind.MAP, Type.BIGINT),
    ITEMS(Kind.LIST, Type.INT);

    enum Kind {
        KEY,
        STATIC,
        REGULAR,
        MAP,
        LIST
    }

    /** Those with one cell. */
    static final List<Column> SCALARS = listColumns(Kind.STATIC, Kind.REGULAR);

    private final Kind kind;
    private final Type type;

    Column(Kind kind, Type type) {
        this.kind = kind;
        this.type = type;
    }

    static List<Column> listColumns(Kind... kinds) {
        return Arrays.stream(values())
                .filter(column -> List.of(kinds).contains(column.kind))
                .toList();
    }

    Kind getKind() {
        return kind;
    }

    /** For a collection, that of its values. */
    Type getType() {
        return type;
    }

    boolean isCollection() {
        return kind == Kind.MAP || kind == Kind.LIST;
    }

    String formatDefinition() {
        return this + " "
                + switch (kind) {
                    case STATIC -> type + " STATIC";
                    case MAP -> "map<int, " + type + ">";
                    case LIST -> "list<" + type + ">";
                    default -> type;
                };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
