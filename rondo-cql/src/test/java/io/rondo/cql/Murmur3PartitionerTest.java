package io.rondo.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class Murmur3PartitionerTest {
    @Property
    void matchesTheJavaDriver(@ForAll @Size(max = 70) byte[] key) {
        Murmur3Token expected = (Murmur3Token) new Murmur3TokenFactory().hash(ByteBuffer.wrap(key));
        assertThat(Murmur3Partitioner.getToken(key)).isEqualTo(expected.getValue());
    }
}
