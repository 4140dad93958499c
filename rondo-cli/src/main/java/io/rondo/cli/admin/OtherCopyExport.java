package io.rondo.cli.admin;

import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.AcceptedLoss;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.LossReport;
import io.rondo.membership.state.LossReport.RangeLoss;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.ClusterStatus.Member;
import io.rondo.server.admin.CopyComparison.Digests;
import io.rondo.server.admin.CopyComparison.Interval;
import io.rondo.server.admin.CopyComparison.Progress;
import io.rondo.server.admin.RecoverRangeRequest;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.disk.RowExportFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** {@code recover-range} erases every copy of a range but the survivor's. This first exports the rows in which those differ. */
final class OtherCopyExport {
    private final AdminClient client;
    private final ClusterStatus cluster;
    private final RingStatus ring;

    private OtherCopyExport(AdminClient unboundClient, Address contact) throws IOException {
        cluster = unboundClient.getClusterStatus(contact);
        client = unboundClient.bindToCluster(cluster.clusterId());
        ring = client.getRing(contact);
    }

    /** Runs {@code request}. A comparison can find damage, which changes a survivor, so each is followed by another preview. */
    static LossReport exportAndRecover(
            AdminClient client, Address contact, RecoverRangeRequest request, PrintWriter output) throws IOException {
        Map<Integer, Integer> survivorIdsByRange = new HashMap<>();
        while (request.toAcceptedLoss() != AcceptedLoss.NOTHING) {
            LossReport preview =
                    client.recoverRanges(contact, new RecoverRangeRequest(request.lostNodes(), false, false));
            if (!preview.needsConsent()) {
                return preview;
            }
            List<RangeLoss> losses = preview.ranges().stream()
                    .filter(loss -> !Objects.equals(survivorIdsByRange.get(loss.range()), loss.survivorId()))
                    .toList();
            boolean lacksConsent = request.toAcceptedLoss() != AcceptedLoss.ANY_ROWS
                    && preview.ranges().stream().anyMatch(RangeLoss::isPartial);
            if (losses.isEmpty() || lacksConsent) {
                break;
            }
            new OtherCopyExport(client, contact).exportRanges(losses, output);
            losses.forEach(loss -> survivorIdsByRange.put(loss.range(), loss.survivorId()));
        }
        return client.recoverRanges(contact, request);
    }

    /** {@code losses} come from a preview, which has checked that exactly the lost nodes are down. */
    private void exportRanges(List<RangeLoss> losses, PrintWriter output) throws IOException {
        for (RangeLoss loss : losses) {
            for (Member holder : cluster.nodes()) {
                long exportedCount = holder.isUp() && holdsOtherCopy(holder, loss) ? exportRange(loss, holder) : 0;
                if (exportedCount > 0) {
                    output.printf(
                            "Range %d: node %d has exported %d rows that differ from the survivor's to '%s' in its data directory%n",
                            loss.range(), holder.id(), exportedCount, RowExportFiles.DIRECTORY_NAME);
                }
            }
        }
    }

    private boolean holdsOtherCopy(Member node, RangeLoss loss) {
        return node.id() != loss.survivorId()
                && loss.firstToken() != Ranges.METADATA_TOKEN
                && ring.runs().stream()
                        .filter(run -> run.firstToken() <= loss.firstToken() && loss.firstToken() <= run.lastToken())
                        .anyMatch(run -> run.replicas().contains(node.id())
                                || run.targetReplicas().contains(node.id()));
    }

    private long exportRange(RangeLoss loss, Member holder) throws IOException {
        Member survivor = cluster.nodes().stream()
                .filter(node -> node.id() == loss.survivorId())
                .findAny()
                .orElseThrow();
        byte[] startKey = Keys.getTokenStart(loss.firstToken());
        byte[] endKey = Keys.getTokenEnd(loss.lastToken());
        long exportedCount = 0;
        while (Keys.ORDER.compare(startKey, endKey) < 0) {
            Digests digests = sendRequest(survivor, "digests", new Interval(startKey, endKey), Digests.class);
            Progress progress = sendRequest(holder, "export", digests, Progress.class);
            exportedCount += progress.exportedCount();
            startKey = progress.endKey();
        }
        return exportedCount;
    }

    private <T> T sendRequest(Member node, String step, Object request, Class<T> answerType) throws IOException {
        return client.bindToNode(node.id())
                .sendRequest(node.getAdminAddress(), "recover-range/" + step, request, answerType);
    }
}
