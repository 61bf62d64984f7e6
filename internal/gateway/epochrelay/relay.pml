/*
 * A model of epoch fetches (T1), with relays and with answers from outside the agent's loop. scripts/check-model.sh checks it.
 *
 * Three control replicas hold one election. Two gateways fetch through one relay, and the second may also fetch directly.
 * A response is created in one step and used in any later one, or never, which covers delay, reordering and loss.
 *
 * Properties: a fetch returns an epoch above every epoch that had been returned when it began, and no epoch is returned twice.
 * Each BROKEN_ macro removes one rule, and must violate a property.
 */
#define REPLICA_COUNT 3
#define GATEWAY_COUNT 2
#define MAX_TERM 2
#define MAX_OPERATION_COUNT 2
/* The fetches of the gateways come first. The relay has two in flight. */
#define FETCH_COUNT 4
#define RANGE_SIZE 8
#define NO_FETCH 255

/* Replica term-1 is the only candidate of a term. view_term is what its Responder reports, or 0 while that is withdrawn. */
byte logged_term[REPLICA_COUNT] = 1, view_term[REPLICA_COUNT] = 1;
byte vote_count[MAX_TERM + 1];
/* next_epoch is 0 until the term's leader has reserved its range. */
byte next_epoch[MAX_TERM + 1];

/* epoch is from the leader of term. reported_term is 0 for a replica that has not answered. */
typedef Fetch { bool is_active; byte epoch_count, epoch, term, reported_term[REPLICA_COUNT] };
Fetch fetches[FETCH_COUNT];

/* floor is newest_returned at the start of the operation. relay_fetch and relay_index identify its request at the relay. */
typedef Gateway { bool is_busy, is_waiting_at_relay; byte floor, relay_fetch = NO_FETCH, relay_index };
Gateway gateways[GATEWAY_COUNT];
byte operation_count, newest_returned;
int returned_epochs;

#define CONFIRMS(f, r) (fetches[f].reported_term[r] != 0 && fetches[f].reported_term[r] <= fetches[f].term)
#ifdef BROKEN_NO_MAJORITY
#define IS_COMPLETE(f) (fetches[f].epoch != 0)
#else
#define IS_COMPLETE(f) (fetches[f].epoch != 0 && CONFIRMS(f, 0) + CONFIRMS(f, 1) + CONFIRMS(f, 2) >= 2)
#endif

inline reset_fetch(f, count) {
  fetches[f].is_active = count > 0; fetches[f].epoch_count = count; fetches[f].epoch = 0; fetches[f].term = 0;
  fetches[f].reported_term[0] = 0; fetches[f].reported_term[1] = 0; fetches[f].reported_term[2] = 0
}

inline finish_operation(g, epoch) {
  assert(epoch > gateways[g].floor && (returned_epochs & (1 << epoch)) == 0);
  returned_epochs = returned_epochs | (1 << epoch);
  newest_returned = (epoch > newest_returned -> epoch : newest_returned);
  gateways[g].is_busy = false; gateways[g].is_waiting_at_relay = false;
  gateways[g].floor = 0; gateways[g].relay_fetch = NO_FETCH; gateways[g].relay_index = 0;
  reset_fetch(g, 0)
}

#ifdef BROKEN_SHARED_EPOCH
#define RELAYED_EPOCH(g) fetches[gateways[g].relay_fetch].epoch
#else
#define RELAYED_EPOCH(g) (fetches[gateways[g].relay_fetch].epoch + gateways[g].relay_index)
#endif

proctype gateway(byte g) {
  byte epoch;
end:
  do
  :: d_step { !gateways[g].is_busy && operation_count < MAX_OPERATION_COUNT ->
       operation_count++; gateways[g].is_busy = true; gateways[g].is_waiting_at_relay = true; gateways[g].floor = newest_returned }
  :: d_step { g == 1 && gateways[g].is_busy && !fetches[g].is_active -> reset_fetch(g, 1) }
  :: d_step { IS_COMPLETE(g) -> epoch = fetches[g].epoch; finish_operation(g, epoch); epoch = 0 }
  :: d_step { gateways[g].relay_fetch != NO_FETCH && IS_COMPLETE(gateways[g].relay_fetch) ->
       epoch = RELAYED_EPOCH(g); finish_operation(g, epoch); epoch = 0 }
  od
}

inline join_fetch(g, f) {
  if
  :: gateways[g].is_waiting_at_relay ->
       gateways[g].is_waiting_at_relay = false; gateways[g].relay_fetch = f; gateways[g].relay_index = fetches[f].epoch_count;
       fetches[f].epoch_count++; fetches[f].is_active = true
  :: else
  fi
}

proctype relay(byte f) {
end:
  do
  :: d_step { !fetches[f].is_active && (gateways[0].is_waiting_at_relay || gateways[1].is_waiting_at_relay) -> join_fetch(0, f); join_fetch(1, f) }
  :: d_step { fetches[f].is_active && gateways[0].relay_fetch != f && gateways[1].relay_fetch != f -> reset_fetch(f, 0) }
#ifdef BROKEN_LATE_JOIN
  :: d_step { fetches[f].is_active -> join_fetch(0, f); join_fetch(1, f) }
#endif
  od
}

inline answer_fetch(r, f) {
  fetches[f].reported_term[r] = view_term[r];
  if
  :: view_term[r] == r + 1 && next_epoch[r + 1] != 0 ->
       fetches[f].epoch = next_epoch[r + 1]; fetches[f].term = r + 1; next_epoch[r + 1] = next_epoch[r + 1] + fetches[f].epoch_count
  :: else
  fi
}

inline vote(r, term) {
  logged_term[r] = term; vote_count[term]++;
#ifndef BROKEN_STALE_VIEW
  view_term[r] = 0
#endif
}

#define MAY_ANSWER(r, f) (view_term[r] != 0 && fetches[f].is_active && fetches[f].reported_term[r] == 0)

proctype replica(byte r) {
end:
  do
  :: d_step { MAY_ANSWER(r, 1) -> answer_fetch(r, 1) }
  :: d_step { MAY_ANSWER(r, 2) -> answer_fetch(r, 2) }
  :: d_step { MAY_ANSWER(r, 3) -> answer_fetch(r, 3) }
  :: d_step { logged_term[r] < 2 -> vote(r, 2) }
  :: d_step { view_term[r] != logged_term[r] -> view_term[r] = logged_term[r] }
  :: d_step { r < MAX_TERM && logged_term[r] == r + 1 && vote_count[r + 1] >= 2 && next_epoch[r + 1] == 0 -> next_epoch[r + 1] = r * RANGE_SIZE + 1 }
  od
}

init {
  atomic {
    next_epoch[1] = 1;
    run replica(0); run replica(1); run replica(2); run gateway(0); run gateway(1); run relay(2); run relay(3)
  }
}
