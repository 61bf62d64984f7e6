package com.jinhaifreight.plimsoll;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import plimsoll.v1.Kv;

/** An immutable view of the connected nodes that have one role in one timeline. */
final class Site {
  final long timeline;
  /** The newest epoch that a node of the timeline has reported, or zero. */
  final long epoch;
  /** False if the site is empty, or is a primary that refuses reads. */
  final boolean isServing;
  /** The nodes of both sites, as any node of the timeline lists them. */
  final Set<Kv.NodeAddress> members = new HashSet<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Integer, Node> leaders = new HashMap<>();
  private final int shardCount;

  /** Selects the timeline with the longest history, and among those preferredTimeline. A primary that refuses reads comes last. */
  Site(Map<Node, Kv.GetTopologyResponse> candidates, long preferredTimeline) {
    Kv.GetTopologyResponse selected = candidates.values().stream()
        .max(Comparator.comparing((Kv.GetTopologyResponse topology) -> !topology.getAwaitsStandby())
            .thenComparing(Kv.GetTopologyResponse::getTimelinesCount)
            .thenComparing(topology -> getTimeline(topology) == preferredTimeline))
        .orElse(Kv.GetTopologyResponse.getDefaultInstance());
    timeline = getTimeline(selected);
    epoch = candidates.values().stream().filter(topology -> getTimeline(topology) == timeline).mapToLong(Kv.GetTopologyResponse::getEpoch).max().orElse(0);
    isServing = timeline != 0 && !selected.getAwaitsStandby();
    shardCount = selected.getShardLeadersCount();
    candidates.forEach((node, topology) -> {
      if (getTimeline(topology) == timeline) {
        nodes.add(node);
        members.addAll(topology.getNodesList());
        for (int shard = 0; shard < topology.getShardLeadersCount(); shard++) {
          if (topology.getShardLeaders(shard) == topology.getNodeId()) {
            leaders.put(shard, node);
          }
        }
      }
    });
  }

  static long getTimeline(Kv.GetTopologyResponse topology) {
    return topology.getTimelinesCount() == 0 ? 0 : topology.getTimelines(topology.getTimelinesCount() - 1);
  }

  boolean isEmpty() {
    return nodes.isEmpty();
  }

  boolean hasResponsiveNodeBeside(Node excluded) {
    return nodes.stream().anyMatch(node -> node != excluded && node.isResponsive());
  }

  /** Prefers the leader of key's shard, and then any responsive node but excluded and the avoided ones. Both may be null. The site must not be empty. */
  Node selectNode(ByteString key, Node excluded) {
    Node leader = key == null || shardCount == 0 ? null : leaders.get(ShardHash.computeShard(key, shardCount));
    if (leader != null && computePenalty(leader, excluded) == 0) {
      return leader;
    }
    int offset = ThreadLocalRandom.current().nextInt(nodes.size());
    return IntStream.range(0, nodes.size()).mapToObj(index -> nodes.get((offset + index) % nodes.size()))
        .min(Comparator.comparingInt(node -> computePenalty(node, excluded))).orElseThrow();
  }

  private static int computePenalty(Node node, Node excluded) {
    return (node.isResponsive() ? 0 : 4) + (node == excluded ? 2 : 0) + (node.isAvoided() ? 1 : 0);
  }
}
