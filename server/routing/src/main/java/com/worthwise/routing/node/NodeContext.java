package com.worthwise.routing.node;

import com.worthwise.protocol.backup.BackupJournals;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.health.ProblemMonitor;
import com.worthwise.routing.tenant.WorkspaceMeter;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.transfer.FileTransfers;
import java.util.List;

/** What every role of a node is constructed with. */
public record NodeContext(
        NodeEnvironment environment,
        ControllerLink controllerLink,
        PartitionRouter router,
        FileTransfers fileTransfers,
        PeerDiscovery peerDiscovery,
        NodeTimeline timeline,
        NodeHealth health,
        ProblemMonitor problems,
        WorkspaceMeter meter,
        BackupJournals backupJournals) {
    /** Returns a context whose heartbeats have not started yet. */
    public static NodeContext createContext(
            NodeEnvironment environment, NodeDescriptor node, List<String> seedAddresses) {
        ControllerLink link = new ControllerLink(environment, node, seedAddresses);
        PartitionRouter router = new PartitionRouter(environment, link.getController());
        link.addParticipant(router);
        NodeTimeline timeline = new NodeTimeline(environment, router);
        link.addParticipant(timeline);
        timeline.registerHandlers();
        PeerDiscovery peerDiscovery = new PeerDiscovery(environment, link, router, timeline);
        peerDiscovery.registerHandlers();
        NodeHealth health = new NodeHealth(environment, router.getReachability(), node.getIncarnation());
        link.addParticipant(health);
        ProblemMonitor problems = new ProblemMonitor(environment.getMeterRegistry(), router.getReachability());
        link.addParticipant(problems);
        link.addParticipant(new VersionReporter(environment.getDisk().getClusterVersion()));
        WorkspaceMeter meter = new WorkspaceMeter(environment.getClock());
        meter.registerHandlers(environment);
        return new NodeContext(
                environment,
                link,
                router,
                new FileTransfers(environment),
                peerDiscovery,
                timeline,
                health,
                problems,
                meter,
                new BackupJournals(environment));
    }
}
