package com.jinhaifreight.plimsoll;

import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;

import org.junit.Test;
import plimsoll.v1.Kv;

/** Checks the routes that the pool derives from the nodes' topologies. It opens no connection. */
public final class PoolTest {
  private static Kv.NodeAddress buildMember(int id, int port) {
    return Kv.NodeAddress.newBuilder().setId(id).setClientAddress("127.0.0.1:" + port).build();
  }

  private static void recordTopology(Pool pool, Kv.NodeAddress sender, Kv.SiteRole role, Kv.NodeAddress other) {
    pool.recordTopology(pool.nodes.get(sender.getClientAddress()), Kv.GetTopologyResponse.newBuilder()
        .setDeploymentId("test").setNodeId(sender.getId()).setRole(role).addTimelines(1).addNodes(sender).addNodes(other).build());
  }

  @Test
  public void standbyThatThePrimaryDoesNotListGetsNoRequest() {
    Kv.NodeAddress east = buildMember(1, 1);
    Kv.NodeAddress west = buildMember(2, 2);
    for (Kv.NodeAddress north : new Kv.NodeAddress[] {buildMember(3, 3), buildMember(west.getId(), 3)}) {
      Pool pool = new Pool(new ClientConfig(west.getClientAddress()));
      recordTopology(pool, west, Kv.SiteRole.STANDBY, east);
      assertFalse(pool.getSite(true).isEmpty());
      recordTopology(pool, east, Kv.SiteRole.PRIMARY, north);
      assertTrue(pool.getSite(true).isEmpty());
      recordTopology(pool, north, Kv.SiteRole.STANDBY, east);
      assertFalse(pool.getSite(true).isEmpty());
    }
  }

  @Test
  public void standbyOfEarlierAttachmentGetsNoRequest() {
    Kv.NodeAddress west = buildMember(2, 2);
    Kv.NodeAddress north = buildMember(3, 3);
    Pool pool = new Pool(new ClientConfig(west.getClientAddress()));
    recordTopology(pool, west, Kv.SiteRole.STANDBY, north);
    Node replaced = pool.nodes.get(west.getClientAddress());
    Node attached = pool.nodes.get(north.getClientAddress());
    pool.recordTopology(attached, replaced.topology.toBuilder().setNodeId(north.getId()).setAttachmentCount(1).build());
    assertFalse(pool.getSite(true).isEmpty());
    pool.recordFailure(attached, new PlimsollException(ErrorKind.UNAVAILABLE, "the node has stopped"));
    assertTrue(pool.getSite(true).isEmpty());
  }
}
