package io.rondo.cql.type;

import com.datastax.oss.protocol.internal.response.result.RawType;
import java.util.List;

/** {@code list<element>}. */
public record ListType(DataType element, boolean isFrozen) implements CollectionType {
    @Override
    public RawType toRawType() {
        return new RawType.RawList(element.toRawType());
    }

    @Override
    public ListType freeze() {
        return new ListType(element.freeze(), true);
    }

    @Override
    public List<DataType> getSubtypes() {
        return List.of(element);
    }

    @Override
    public String toString() {
        return formatName("list");
    }
}
