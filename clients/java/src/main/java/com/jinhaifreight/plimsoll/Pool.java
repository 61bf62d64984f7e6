package com.jinhaifreight.plimsoll;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import plimsoll.v1.Kv;

/** Discovers the nodes of both sites, and tracks which are the primary and the standby. */
final class Pool {
  private static final long PROBE_INTERVAL_MILLIS = 200;
  private static final long ROUTE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(2);

  final Transport transport;
  final StandbyFloor standbyFloor = new StandbyFloor();

  volatile int shardCount;

  final Map<String, Node> nodes = new ConcurrentHashMap<>();
  private final Set<Long> supersededTimelines = ConcurrentHashMap.newKeySet();
  private final Thread prober = Transport.newDaemonThread(this::probeNodes);
  private volatile Site primary = new Site(Map.of(), 0);
  private volatile Site standby = primary;
  /** The primary, or else the standby, as of the last time that either had an epoch. */
  private volatile Site lastContact = primary;
  /** The members that the last serving primary has listed. */
  private Set<Kv.NodeAddress> members = Set.of();
  /** The highest count that a standby has reported on each timeline. */
  private final Map<Long, Long> attachmentCounts = new HashMap<>();
  private volatile boolean isClosed;

  Pool(ClientConfig config) {
    transport = new Transport(config);
    for (String address : config.endpoints) {
      transport.checkEndpoint(address);
      nodes.put(address, new Node(this, address));
    }
  }

  /** Waits for a first node, and briefly for both sites: the first may be of a primary that was replaced and does not know it. */
  void discoverNodes(Operation operation) {
    prober.start();
    while (nodes.values().stream().allMatch(node -> node.topology == null)) {
      PlimsollException failure = describeFailures("no endpoint is reachable");
      if (operation.hasEnded() || failure.getKind() != ErrorKind.UNAVAILABLE) {
        throw failure;
      }
      operation.sleepNanos(ROUTE_POLL_NANOS);
    }
    Operation discovery = new Operation(DISCOVERY_TIMEOUT);
    // This wait is optional, so the call's timeout does not fail it.
    while (isConnecting() && !hasEverySiteAnswered() && discovery.getRemainingNanos() > 0) {
      if (Thread.currentThread().isInterrupted()) {
        operation.checkActive();
      }
      discovery.sleepNanos(ROUTE_POLL_NANOS);
    }
  }

  private synchronized boolean isConnecting() {
    return nodes.values().stream().anyMatch(node -> node.topology == null && node.failure == null);
  }

  /** Requires a majority of each site: a node that is cut off, or has just started, may have missed a promotion. */
  private synchronized boolean hasEverySiteAnswered() {
    List<Kv.GetTopologyResponse> topologies = nodes.values().stream().map(node -> node.topology).filter(Objects::nonNull).toList();
    Set<Integer> answeredIds = topologies.stream().filter(topology -> topology.getShardLeadersList().stream().anyMatch(leader -> leader != 0))
        .map(Kv.GetTopologyResponse::getNodeId).collect(Collectors.toSet());
    Map<String, Integer> margins = topologies.stream().flatMap(topology -> topology.getNodesList().stream()).distinct()
        .collect(Collectors.toMap(Kv.NodeAddress::getSite, member -> answeredIds.contains(member.getId()) ? 1 : -1, Integer::sum));
    return !answeredIds.isEmpty() && margins.values().stream().allMatch(margin -> margin > 0);
  }

  private void probeNodes() {
    while (!isClosed) {
      for (Node node : nodes.values()) {
        try {
          node.checkConnection();
        } catch (PlimsollException failure) {
          recordFailure(node, failure);
        } catch (RuntimeException failure) {
          // Without this thread, no node would ever be connected again.
          recordFailure(node, new PlimsollException(ErrorKind.UNAVAILABLE, "node " + node.address + ": " + failure));
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PROBE_INTERVAL_MILLIS));
    }
  }

  synchronized void recordFailure(Node node, PlimsollException failure) {
    node.topology = null;
    node.failure = failure;
    rebuildSites();
  }

  synchronized void recordTopology(Node node, Kv.GetTopologyResponse topology) {
    if (!transport.bindDeployment(topology.getDeploymentId())) {
      recordFailure(node, new PlimsollException(ErrorKind.UNAVAILABLE, "node " + node.address + " belongs to another deployment"));
      return;
    }
    for (Kv.NodeAddress member : topology.getNodesList()) {
      String address = member.getClientAddress();
      if (!address.isEmpty() && !nodes.containsKey(address)) {
        nodes.put(address, new Node(this, address));
        LockSupport.unpark(prober);
      }
    }
    supersededTimelines.addAll(topology.getTimelinesList().subList(0, Math.max(0, topology.getTimelinesCount() - 1)));
    if (topology.getAttachmentCount() != 0) {
      attachmentCounts.merge(Site.getTimeline(topology), topology.getAttachmentCount(), Math::max);
    }
    shardCount = topology.getShardLeadersCount();
    node.topology = topology;
    node.failure = null;
    rebuildSites();
  }

  private void rebuildSites() {
    primary = buildSite(Kv.SiteRole.PRIMARY);
    members = primary.isServing ? primary.members : members;
    standby = buildSite(Kv.SiteRole.STANDBY);
    if (primary.epoch != 0 || standby.epoch != 0) {
      lastContact = getSite(primary.epoch == 0);
    }
  }

  Site getLastContact() {
    return lastContact;
  }

  private Site buildSite(Kv.SiteRole role) {
    Map<Node, Kv.GetTopologyResponse> candidates = new HashMap<>();
    for (Node node : nodes.values()) {
      Kv.GetTopologyResponse topology = node.topology;
      boolean isCurrent = topology != null && topology.getTimelinesCount() > 0 && !supersededTimelines.contains(Site.getTimeline(topology));
      if (isCurrent && topology.getRole() == role && !isReplacedStandby(topology)) {
        candidates.put(node, topology);
      }
    }
    return new Site(candidates, primary.timeline);
  }

  /** A standby that `standby attach` has replaced does not learn of that while it cannot reach the primary. */
  private boolean isReplacedStandby(Kv.GetTopologyResponse topology) {
    if (topology.getRole() != Kv.SiteRole.STANDBY) {
      return false;
    }
    return topology.getAttachmentCount() < attachmentCounts.getOrDefault(Site.getTimeline(topology), 0L) || !members.isEmpty()
        && topology.getNodesList().stream().anyMatch(member -> member.getId() == topology.getNodeId() && !members.contains(member));
  }

  /** Whether a node has named a descendant of timeline, or a primary serves on a sibling of it. */
  boolean isSuperseded(long timeline) {
    Site site = primary;
    return site.isServing ? timeline != site.timeline : supersededTimelines.contains(timeline);
  }

  Site getSite(boolean isStandby) {
    return isStandby ? standby : primary;
  }

  /** Returns a site that is not empty, or throws. */
  Site requireSite(boolean isStandby) {
    checkOpen();
    Site site = getSite(isStandby);
    if (site.isEmpty()) {
      throw describeFailures("no " + (isStandby ? "standby" : "primary") + " node of the current timeline is reachable");
    }
    return site;
  }

  private synchronized PlimsollException describeFailures(String summary) {
    List<PlimsollException> failures = nodes.values().stream().map(node -> node.failure).filter(Objects::nonNull).toList();
    boolean isDenied = failures.size() == nodes.size() && failures.stream().anyMatch(failure -> failure.getKind() == ErrorKind.PERMISSION_DENIED);
    StringBuilder message = new StringBuilder(summary);
    failures.stream().limit(6).forEach(failure -> message.append("; ").append(failure.detail.getMessage()));
    return new PlimsollException(isDenied ? ErrorKind.PERMISSION_DENIED : ErrorKind.UNAVAILABLE, message.toString());
  }

  void checkOpen() {
    if (isClosed) {
      throw newClosedException();
    }
  }

  static PlimsollException newClosedException() {
    return new PlimsollException(ErrorKind.CLOSED, "the Client was closed");
  }

  void close() {
    isClosed = true;
    transport.close();
    LockSupport.unpark(prober);
  }
}
