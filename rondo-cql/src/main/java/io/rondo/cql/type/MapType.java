package io.rondo.cql.type;

import com.datastax.oss.protocol.internal.response.result.RawType;
import java.util.List;

/** {@code map<key, value>}. */
public record MapType(DataType key, DataType value, boolean isFrozen) implements CollectionType {
    @Override
    public RawType toRawType() {
        return new RawType.RawMap(key.toRawType(), value.toRawType());
    }

    @Override
    public MapType freeze() {
        return new MapType(key.freeze(), value.freeze(), true);
    }

    @Override
    public List<DataType> getSubtypes() {
        return List.of(key, value);
    }

    @Override
    public String toString() {
        return formatName("map");
    }
}
