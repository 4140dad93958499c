package io.rondo.cql.type;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.Collections;
import java.util.List;

/** The structure of a type, without names: what a command needs to compare and combine values. */
public final class TypeCodec {
    private static final NativeType[] NATIVE_TYPES = NativeType.values();
    private static final int LIST = 0x40;
    private static final int SET = 0x41;
    private static final int MAP = 0x42;
    private static final int STRUCT = 0x43;
    private static final int MULTI_CELL = 0x80;

    private TypeCodec() {}

    public static void write(DataType type, ByteWriter writer) {
        if (type instanceof NativeType scalar) {
            writer.writeByte(scalar.ordinal());
            return;
        }
        int kind = type instanceof ListType
                ? LIST
                : type instanceof SetType ? SET : type instanceof MapType ? MAP : STRUCT;
        writer.writeByte(type.isMultiCell() ? kind | MULTI_CELL : kind)
                .writeList(type.getSubtypes(), (output, subtype) -> write(subtype, output));
    }

    public static DataType read(ByteReader reader) {
        int header = reader.readByte();
        if (header < LIST) {
            return NATIVE_TYPES[header];
        }
        boolean isFrozen = (header & MULTI_CELL) == 0;
        List<DataType> subtypes = reader.readList(TypeCodec::read);
        return switch (header & ~MULTI_CELL) {
            case LIST -> new ListType(subtypes.getFirst(), isFrozen);
            case SET -> new SetType(subtypes.getFirst(), isFrozen);
            case MAP -> new MapType(subtypes.getFirst(), subtypes.getLast(), isFrozen);
            case STRUCT -> new UserType("", "", Collections.nCopies(subtypes.size(), ""), subtypes, isFrozen);
            default -> throw new IllegalArgumentException("Unknown type header " + header);
        };
    }
}
