package io.rondo.client;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.config.ProgrammaticDriverConfigLoaderBuilder;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.driver.internal.core.protocol.ByteBufPrimitiveCodec;
import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.DataType;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.DefaultRows;
import com.datastax.oss.protocol.internal.response.result.RawType;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Nodes on loopback that connect a real driver and pass every application request to a test's handler. */
final class FakeCluster implements AutoCloseable {
    private static final FrameCodec<ByteBuf> CODEC =
            FrameCodec.defaultServer(new ByteBufPrimitiveCodec(ByteBufAllocator.DEFAULT), Compressor.none());

    /** A request. A handler that neither replies nor disconnects leaves it unanswered. */
    record Request(int nodeIndex, Frame frame, Channel channel) {
        Query getQuery() {
            return (Query) frame.message;
        }

        boolean isStatusQuery() {
            return getQuery().query.contains("system.transactions");
        }

        void reply(Message message) {
            Frame response = Frame.forResponse(4, frame.streamId, null, Frame.NO_PAYLOAD, List.of(), message);
            channel.writeAndFlush(CODEC.encode(response)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }

        void disconnect() {
            channel.close().syncUninterruptibly();
        }
    }

    record Cell(String column, int type, ByteBuffer value) {
        static Cell ofText(String column, String value) {
            return new Cell(column, DataType.VARCHAR, TypeCodecs.TEXT.encode(value, ProtocolVersion.V4));
        }

        static Cell ofUuid(String column, UUID value) {
            return new Cell(column, DataType.UUID, TypeCodecs.UUID.encode(value, ProtocolVersion.V4));
        }
    }

    final List<Request> requests = new CopyOnWriteArrayList<>();
    final long[] clockOffsetsMillis;
    volatile boolean hasOneZone;
    volatile Consumer<Request> handler = request -> {};

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<InetSocketAddress> addresses = new CopyOnWriteArrayList<>();

    FakeCluster() {
        this(3);
    }

    /** Each node has one token, its index. */
    FakeCluster(int nodeCount) {
        clockOffsetsMillis = new long[nodeCount];
        for (int index = 0; index < nodeCount; index++) {
            addresses.add(listen(index));
        }
    }

    static Message createRows(List<List<Cell>> rows, ByteBuffer pagingState) {
        List<ColumnSpec> columns = new ArrayList<>();
        for (Cell cell : rows.get(0)) {
            RawType text = RawType.PRIMITIVES.get(DataType.VARCHAR);
            RawType type = switch (cell.type()) {
                case DataType.SET -> new RawType.RawSet(text);
                case DataType.MAP -> new RawType.RawMap(text, text);
                default -> RawType.PRIMITIVES.get(cell.type());
            };
            columns.add(new ColumnSpec("test", "test", cell.column(), columns.size(), type));
        }
        Queue<List<ByteBuffer>> data = new ArrayDeque<>();
        rows.forEach(row -> data.add(row.stream().map(Cell::value).toList()));
        return new DefaultRows(new RowsMetadata(columns, pagingState, null, null), data);
    }

    static Message createRow(Cell... cells) {
        return createRows(List.of(List.of(cells)), null);
    }

    int getIndex(Node node) {
        return addresses.indexOf(node.getEndPoint().resolve());
    }

    CqlSession connect() {
        return connect(DriverConfigLoader.programmaticBuilder(), Set.of());
    }

    CqlSession connect(ProgrammaticDriverConfigLoaderBuilder config, Set<Integer> ignoredIndexes) {
        return CqlSession.builder()
                .addContactPoint(addresses.get(0))
                .withLocalDatacenter("dc1")
                .withNodeDistanceEvaluator(
                        (node, datacenter) -> ignoredIndexes.contains(getIndex(node)) ? NodeDistance.IGNORED : null)
                .withConfigLoader(config.withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                        .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        .build())
                .build();
    }

    private InetSocketAddress listen(int nodeIndex) {
        return (InetSocketAddress) new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new LengthFieldBasedFrameDecoder(1 << 20, 5, 4));
                        channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                                handleRequest(new Request(nodeIndex, CODEC.decode(bytes), channel));
                            }
                        });
                    }
                })
                .bind("127.0.17." + (201 + nodeIndex), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    }

    private void handleRequest(Request request) {
        if (request.frame().message instanceof Options) {
            request.reply(new Supported(Map.of()));
        } else if (!(request.frame().message instanceof Query query)) {
            request.reply(new Ready());
        } else if (query.query.contains("now()")) {
            long timeMillis = System.currentTimeMillis() + clockOffsetsMillis[request.nodeIndex()];
            request.reply(createRow(Cell.ofUuid("now", Uuids.startOf(timeMillis))));
        } else if (query.query.contains("system.local")) {
            request.reply(createRows(List.of(describeNode(request.nodeIndex(), "rpc")), null));
        } else if (query.query.contains("system.peers")) {
            request.reply(createRows(
                    IntStream.range(1, addresses.size())
                            .mapToObj(index -> describeNode(index, "native"))
                            .toList(),
                    null));
        } else if (query.query.contains("system_schema.keyspaces")) {
            request.reply(describeKeyspace());
        } else if (query.query.contains("_schema.")) {
            request.reply(new DefaultRows(new RowsMetadata(List.of(), null, null, null), new ArrayDeque<>()));
        } else {
            requests.add(request);
            handler.accept(request);
        }
    }

    private static Message describeKeyspace() {
        Map<String, String> replication =
                Map.of("class", "org.apache.cassandra.locator.SimpleStrategy", "replication_factor", "3");
        return createRow(
                Cell.ofText("keyspace_name", "test"),
                new Cell("durable_writes", DataType.BOOLEAN, TypeCodecs.BOOLEAN.encode(true, ProtocolVersion.V4)),
                new Cell(
                        "replication",
                        DataType.MAP,
                        TypeCodecs.mapOf(TypeCodecs.TEXT, TypeCodecs.TEXT).encode(replication, ProtocolVersion.V4)));
    }

    /** Returns a row of system.local, whose address columns start with "rpc", or of system.peers_v2 ("native"). */
    private List<Cell> describeNode(int index, String addressPrefix) {
        ByteBuffer address = ByteBuffer.wrap(addresses.get(index).getAddress().getAddress());
        ByteBuffer port = ByteBuffer.allocate(4).putInt(0, addresses.get(index).getPort());
        ByteBuffer tokens = TypeCodecs.setOf(TypeCodecs.TEXT).encode(Set.of("" + index), ProtocolVersion.V4);
        return List.of(
                Cell.ofText("cluster_name", "test"),
                Cell.ofText("data_center", "dc1"),
                Cell.ofText("rack", "z" + (hasOneZone ? 0 : index)),
                Cell.ofText("release_version", "5.0.0"),
                Cell.ofText("partitioner", "org.apache.cassandra.dht.Murmur3Partitioner"),
                Cell.ofUuid("host_id", new UUID(0, index)),
                Cell.ofUuid("schema_version", new UUID(0, 0)),
                new Cell("tokens", DataType.SET, tokens),
                new Cell(addressPrefix.equals("rpc") ? "broadcast_address" : "peer", DataType.INET, address),
                new Cell(addressPrefix + "_address", DataType.INET, address),
                new Cell(addressPrefix + "_port", DataType.INT, port));
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
