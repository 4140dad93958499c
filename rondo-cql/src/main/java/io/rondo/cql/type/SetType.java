package io.rondo.cql.type;

import com.datastax.oss.protocol.internal.response.result.RawType;
import java.util.List;

/** {@code set<element>}. */
public record SetType(DataType element, boolean isFrozen) implements CollectionType {
    @Override
    public RawType toRawType() {
        return new RawType.RawSet(element.toRawType());
    }

    @Override
    public SetType freeze() {
        return new SetType(element.freeze(), true);
    }

    @Override
    public List<DataType> getSubtypes() {
        return List.of(element);
    }

    @Override
    public String toString() {
        return formatName("set");
    }
}
