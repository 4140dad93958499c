package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.admin.ClusterStatus;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The answers of all live nodes to one operation, and a description of each node that gave none. */
record NodeAnswers<T>(Collection<T> answers, Collection<String> failures) {
    static <T> NodeAnswers<T> askAllNodes(
            AdminCommand.Target target, String operation, Object request, Class<T> answerType) throws IOException {
        AdminClient client = target.createClient();
        ClusterStatus cluster = client.getClusterStatus(target.getAddress());
        NodeAnswers<T> result = new NodeAnswers<>(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.nodes().stream()
                    .filter(ClusterStatus.Member::isUp)
                    .forEach(member -> executor.execute(() -> {
                        try {
                            result.answers.add(client.bindToCluster(cluster.clusterId())
                                    .sendRequest(member.getAdminAddress(), operation, request, answerType));
                        } catch (IOException e) {
                            result.failures.add("node " + member.id() + ": " + e.getMessage());
                        }
                    }));
        }
        return result;
    }

    void checkComplete() {
        if (!failures.isEmpty()) {
            throw new CommandException("the result lacks " + String.join("; ", failures));
        }
    }
}
