/*
 * The arbiter protocol: two sites and a witness. scripts/check-model.sh runs it.
 *
 * Each arbiter publishes its state at arbitrary times, and the others read the last publication at arbitrary
 * times, or never. That covers loss, delay, duplication and every partition. A lease has no duration: it may
 * expire at any time, and a lease wait ends only the leases that were granted before the wait began.
 * Automatic steps have no delay either, so every false suspicion is covered.
 *
 * A site proposes at any time, although the code first waits for a voter's answer, and a witness's disk may lack any vote.
 *
 * With ATTACH, site 0 may replace site 1 with a third site, which grants every lease and accepts every proposal of site 0.
 * That variant has no handover.
 *
 * Each BROKEN_ macro removes one rule, and the checker must then find a violation.
 */

#ifndef MAX_GENERATION
#define MAX_GENERATION 2
#endif
/* The witness's first session, or 0 for a deployment that starts without one. */
#ifndef FIRST_SESSION
#define FIRST_SESSION 1
#endif
#define MAX_SESSION 2
#ifdef BROKEN_WITNESS_ACCEPTS_ANY_CLAIMANT
#define ATTACH
#endif

/* A record is one integer, so that its order is that of (term, generation). */
#define RECORD(term, generation, primary, session, lifted, waived, cancelled) \
	(((term) << 11) | ((generation) << 7) | ((primary) << 5) | ((session) << 3) | ((lifted) << 2) | ((waived) << 1) | (cancelled))
#define TERM(r) ((r) >> 11)
#define GENERATION(r) (((r) >> 7) & 15)
/* This bit is set if the record does not name site 1. */
#define EXCLUSION 64
#define IS_EXCLUDED(s, r) ((s) == 1 && ((r) & EXCLUSION) != 0)
#define PRIMARY(r) (((r) >> 5) & 1)
#define SESSION(r) (((r) >> 3) & 3)
#define IS_LIFTED(r) (((r) >> 2) & 1)
#define IS_WAIVED(r) (((r) >> 1) & 1)
#define IS_CANCELLED(r) ((r) & 1)
#define NEXT_GENERATION(r) (GENERATION(r) + 1)
#define FIRST_RECORD RECORD(1, 0, 0, FIRST_SESSION, 0, 0, 0)

mtype = { STANDBY, MANUAL_CLAIM, AUTOMATIC_CLAIM, HANDOVER_CLAIM, LEASE_WAIT, WRITABLE, HANDOVER_OFFERED };
#define NO_LEASE 0
#define AWAITED_LEASE 1
#define NEW_LEASE 2

/* The sites' replicated state. */
short record[2] = FIRST_RECORD;
short proposal[2];
mtype role[2] = STANDBY;
bool is_lifted[2];
bool has_returned_claim[2];
/* Site 0 has attached the third site, and exchanges no more votes or leases with site 1. */
bool has_attached;
/* The sites' volatile state. is_continuous: the site has run since it last heard the other one. */
bool is_running[2] = true;
bool is_continuous[2] = true;
bool is_exempt[2];
byte lease[2];

short witness_record = FIRST_RECORD;
byte witness_session = 1;
bool is_witness_running = true, has_been_enrolled = (FIRST_SESSION == 1);
/* The disk had the final state of the previous session, which may never have voted. Clearing this once it has no effect saves states. */
bool is_sealed;

short sent_record[2] = FIRST_RECORD, sent_proposal[2], sent_witness_record;

/* History variables. */
byte claim_term[2] = 1, last_writer_term = 1, automatic_term;
bit last_writer;
bool has_offered, is_handover_accepted, has_overridden_since_contact[2];

#define other (1 - self)
#define own record[self]
#define IS_PRIMARY(s) (role[s] == LEASE_WAIT || role[s] == WRITABLE)
#define IS_CLAIMING(s) (role[s] == MANUAL_CLAIM || role[s] == AUTOMATIC_CLAIM || role[s] == HANDOVER_CLAIM)
#ifdef BROKEN_LIFT_NEEDS_NO_LEASE
#define IS_SERVING(s) (is_running[s] && IS_PRIMARY(s) && (lease[s] != NO_LEASE || is_lifted[s]))
#else
#define IS_SERVING(s) (is_running[s] && IS_PRIMARY(s) && lease[s] != NO_LEASE)
#endif
#ifdef BROKEN_WITNESS_TRUSTS_DISK
#define IS_ENROLLED (SESSION(witness_record) != 0)
#else
#define IS_ENROLLED (SESSION(witness_record) == witness_session)
#endif
#ifdef BROKEN_LEASE_REQUEST_OMITS_PROPOSAL
#define LAST_VOTE own
#else
#define LAST_VOTE (proposal[self] != 0 -> proposal[self] : own)
#endif
#ifdef BROKEN_WITNESS_VOTES_ON_ITS_REMOVAL
#define CHANGES_WITNESS(successor, r) false
#else
#define CHANGES_WITNESS(successor, r) (SESSION(successor) != SESSION(r))
#endif
#define MAY_CHANGE (is_running[self] && NEXT_GENERATION(own) <= MAX_GENERATION)
#define HAS_UNUSED_CLAIM (PRIMARY(own) == self && TERM(own) > claim_term[self] && IS_LIFTED(own) && !has_returned_claim[self])
#define MAY_PROPOSE (MAY_CHANGE && proposal[self] == 0)
#define UPDATE(session, lifted, cancelled) \
	RECORD(TERM(own), NEXT_GENERATION(own), self, session, lifted, ((lifted) && (session) == 0), cancelled)
#define CLAIM(session, lifted) (UPDATE(session, lifted, 1) + RECORD(1, 0, 0, 0, 0, 0, 0))
#ifdef BROKEN_OVERRIDE_IGNORES_WITNESS
#define IS_WITNESS_ANSWERING false
#else
#define IS_WITNESS_ANSWERING (is_witness_running && SESSION(own) + SESSION(proposal[self]) != 0)
#endif
#ifdef BROKEN_AUTOMATIC_FAILOVER_IGNORES_LIFT
#define MAY_BE_AUTOMATIC (SESSION(own) != 0 && PRIMARY(own) != self)
#else
#define MAY_BE_AUTOMATIC (SESSION(own) != 0 && PRIMARY(own) != self && !IS_LIFTED(own))
#endif
/* A site ignores a record from a process on which it no longer counts (A2). Only an attachment depends on that. */
#ifdef ATTACH
#define MAY_LEARN_FROM_WITNESS (SESSION(sent_witness_record) == SESSION(own) || SESSION(sent_witness_record) == witness_session)
#else
#define MAY_LEARN_FROM_WITNESS true
#endif
#define SKIPPED_TERMS RECORD(3, 0, 0, 0, 0, 0, 0)
#define SKIPPED_GENERATIONS (proposal[self] != 0 -> RECORD(0, 1, 0, 0, 0, 0, 0) : 0)
/* A later record that names the other site is compatible with the override if that site has not used the claim. */
#define IS_HARMLESS(r) ((r) <= own || PRIMARY(r) == self || TERM(r) > claim_term[other])
/* What --allow-unreported-loss states. A witness that cannot vote may answer. A site that has attached another has continued alone. */
#define IS_OVERRIDE_TRUE (!is_running[other] && !has_attached && !has_overridden_since_contact[other] && \
	!(is_witness_running && (IS_ENROLLED || SESSION(own) == witness_session) && !(proposal[self] != 0 && CHANGES_WITNESS(proposal[self], own))) && \
	claim_term[other] <= TERM(own) && IS_HARMLESS(record[other]) && IS_HARMLESS(witness_record) && IS_HARMLESS(sent_witness_record))

inline take_over(claim) {
	claim_term[self] = TERM(claim);
	automatic_term = (role[self] == AUTOMATIC_CLAIM -> TERM(claim) : automatic_term);
	is_handover_accepted = is_handover_accepted || role[self] == HANDOVER_CLAIM;
	is_lifted[self] = IS_LIFTED(claim);
	is_exempt[self] = IS_WAIVED(claim) && is_alone;
	lease[self] = NO_LEASE;
	lease[other] = (lease[other] == NO_LEASE -> NO_LEASE : AWAITED_LEASE);
	role[self] = (role[self] == HANDOVER_CLAIM -> WRITABLE : LEASE_WAIT)
}

inline adopt(newer) {
	if
	:: newer > own ->
		if
		:: IS_CLAIMING(self) && (is_alone || newer == proposal[self]) ->
			take_over(newer)
		:: else -> role[self] = (IS_CLAIMING(self) -> STANDBY : role[self])
		fi;
		proposal[self] = 0;
		has_returned_claim[self] = has_returned_claim[self] && TERM(newer) == TERM(own);
		own = newer;
		is_exempt[self] = is_exempt[self] && IS_WAIVED(own) && PRIMARY(own) == self;
		is_lifted[self] = is_lifted[self] && (IS_LIFTED(own) || PRIMARY(own) != self);
		/* Forgetting a reply that has no effect any longer saves states. */
		sent_witness_record = (sent_witness_record <= record[0] && sent_witness_record <= record[1] -> 0 : sent_witness_record)
	:: else
	fi
}

/* Decides the record in scratch. */
inline decide_alone() {
	is_alone = true;
	adopt(scratch);
	is_exempt[self] = IS_WAIVED(own);
	is_alone = false;
	scratch = 0
}

inline override() {
	has_overridden_since_contact[self] = true;
	decide_alone()
}

/* Without an enrolled witness, a primary whose lease is waived is the only arbiter. */
inline request_change() {
	if
	:: is_exempt[self] -> decide_alone()
	:: else -> proposal[self] = scratch; scratch = 0
	fi
}

inline update(session, lifted, cancelled) {
	scratch = UPDATE(session, lifted, cancelled) + (has_attached && self == 0 -> EXCLUSION : 0);
	request_change()
}

proctype site(bit self) {
	short scratch;
	bool is_alone;
end:
	do
	:: d_step { is_running[self] -> sent_record[self] = own; sent_proposal[self] = proposal[self] }
	:: d_step { is_running[self] && MAY_LEARN_FROM_WITNESS -> adopt(sent_witness_record) }
	:: d_step { is_running[self] && !(has_attached && self == 0) ->
		adopt(sent_record[other]);
		if
#ifdef BROKEN_BOTH_YIELD
		:: sent_proposal[other] != 0 && sent_record[other] == own -> adopt(sent_proposal[other])
#else
		:: sent_proposal[other] > proposal[self] && sent_record[other] == own -> adopt(sent_proposal[other])
#endif
		:: else
		fi }
	/* The other site returns a notice, in a summary that has its record and proposal. */
	:: d_step { is_running[self] && is_running[other] && !has_attached && own == record[other] && proposal[other] == 0 ->
		is_continuous[self] = true; has_overridden_since_contact[other] = false }

	/* Leases. A replaced primary's gateways learn of its fence at any later time. */
	:: d_step { is_running[self] && IS_PRIMARY(self) && PRIMARY(own) == self && (is_exempt[self] ||
			is_witness_running && IS_ENROLLED && witness_record == LAST_VOTE) -> lease[self] = NEW_LEASE }
	:: d_step { is_running[self] && IS_PRIMARY(self) && PRIMARY(own) == self && is_running[other] && !has_attached && record[other] <= own &&
			proposal[other] == 0 && !IS_PRIMARY(other) -> lease[self] = NEW_LEASE; is_exempt[self] = IS_WAIVED(own) && proposal[self] == 0 }
	:: d_step { IS_PRIMARY(self) && PRIMARY(own) != self -> role[self] = STANDBY; lease[self] = NO_LEASE; is_lifted[self] = false }
	:: d_step { is_running[self] && role[self] == LEASE_WAIT ->
#ifndef BROKEN_NO_LEASE_WAIT
		lease[other] = (lease[other] == AWAITED_LEASE -> NO_LEASE : lease[other]);
#endif
		role[self] = WRITABLE }
	:: d_step { IS_SERVING(self) ->
		/* No answer follows a write of a later primary. */
		assert(claim_term[self] > last_writer_term || claim_term[self] == last_writer_term && last_writer == self);
		/* An automatic failover replaces no primary that has continued without its standby. */
		assert(!(claim_term[self] < automatic_term && is_lifted[self]));
		/* A handover loses nothing. */
		assert(!(is_handover_accepted && claim_term[self] == 1));
		if
		:: role[self] == WRITABLE -> last_writer_term = claim_term[self]; last_writer = self
		:: else
		fi }

	/* Suspension, manual or automatic, and the return of the limit. */
	:: d_step { MAY_PROPOSE && IS_PRIMARY(self) && PRIMARY(own) == self && !IS_LIFTED(own) -> update(SESSION(own), 1, IS_CANCELLED(own)) }
#ifdef BROKEN_LIFT_BEFORE_DECISION
	:: d_step { IS_PRIMARY(self) && IS_LIFTED(proposal[self]) -> is_lifted[self] = true }
#endif
	:: d_step { is_running[self] && IS_PRIMARY(self) && PRIMARY(own) == self && IS_LIFTED(own) && proposal[self] == 0 -> is_lifted[self] = true }
	:: d_step { MAY_PROPOSE && IS_PRIMARY(self) && PRIMARY(own) == self && IS_LIFTED(own) ->
		is_lifted[self] = false; update(SESSION(own), 0, IS_CANCELLED(own)) }

	/* The witness is added, enrolled after a restart or a replacement, or removed. */
	:: d_step { MAY_PROPOSE && IS_PRIMARY(self) && PRIMARY(own) == self && SESSION(own) != witness_session ->
		update(witness_session, IS_LIFTED(own), IS_CANCELLED(own)) }
	:: d_step { MAY_PROPOSE && IS_PRIMARY(self) && PRIMARY(own) == self && SESSION(own) != 0 -> update(0, IS_LIFTED(own), IS_CANCELLED(own)) }
	/* A sealed disk proves that its session has accepted no claim, and a lease since the site's start that no override was true. */
	:: d_step { MAY_CHANGE && IS_PRIMARY(self) && PRIMARY(own) == self && is_witness_running && witness_record == own &&
			SESSION(own) != 0 && SESSION(own) == witness_session - 1 && !(proposal[self] != 0 && CHANGES_WITNESS(proposal[self], own))
#ifndef BROKEN_UNSEALED_DISK_SUFFICES
			&& is_sealed
#endif
#ifndef BROKEN_RESTARTED_PRIMARY_ENROLLS
			&& lease[self] != NO_LEASE
#endif
			-> scratch = UPDATE(witness_session, IS_LIFTED(own), IS_CANCELLED(own)) + (own & EXCLUSION) + SKIPPED_GENERATIONS; decide_alone() }

	/* Promotion. Without an enrolled witness, a standby that has not stopped is the only arbiter of a primary that needs its lease. */
	:: d_step { MAY_PROPOSE && role[self] == STANDBY && !HAS_UNUSED_CLAIM -> role[self] = MANUAL_CLAIM;
		if
		:: SESSION(own) == 0 && PRIMARY(own) != self && !IS_EXCLUDED(self, own)
#ifndef BROKEN_PROMOTION_IGNORES_WAIVER
			&& !IS_WAIVED(own)
#endif
#ifndef BROKEN_RESTARTED_STANDBY_DECIDES
			&& is_continuous[self]
#endif
			-> scratch = CLAIM(0, 1); decide_alone()
		:: else -> proposal[self] = CLAIM(SESSION(own), 1);
			/* Every claim that could be automatic counts as one, which only adds an assertion. */
			role[self] = (MAY_BE_AUTOMATIC -> AUTOMATIC_CLAIM : MANUAL_CLAIM)
		fi }

	/* A repeated command uses the claim of a promotion that has failed, once a second arbiter confirms it. */
	:: d_step { is_running[self] && role[self] == STANDBY && HAS_UNUSED_CLAIM
#ifndef BROKEN_STORED_CLAIM_SUFFICES
			&& (is_running[other] && record[other] == own || is_witness_running && IS_ENROLLED && witness_record == own)
#endif
			-> take_over(own) }
	/* Or the standby reinstates the primary, which continues its timeline without a lease wait. */
	:: d_step { MAY_PROPOSE && role[self] == STANDBY && HAS_UNUSED_CLAIM && record[other] >= own ->
#ifndef BROKEN_RETURNED_CLAIM_IS_USED
		has_returned_claim[self] = true;
#endif
		proposal[self] = RECORD(TERM(own) + 1, NEXT_GENERATION(own), other, SESSION(own), 1, SESSION(own) == 0, 1) }

#ifdef ATTACH
	/* `standby attach` first takes site 1 out of the record, and then needs a lease for that record. */
	:: d_step { self == 0 && MAY_PROPOSE && IS_PRIMARY(self) && PRIMARY(own) == self && !IS_EXCLUDED(1, own) ->
		scratch = UPDATE(SESSION(own), 1, IS_CANCELLED(own)) + EXCLUSION; request_change() }
	:: d_step { self == 0 && IS_SERVING(self) && PRIMARY(own) == self && IS_EXCLUDED(1, own) && proposal[self] == 0 -> has_attached = true }
	:: d_step { self == 0 && has_attached && is_running[self] && IS_PRIMARY(self) && PRIMARY(own) == self -> lease[self] = NEW_LEASE }
	:: d_step { self == 0 && has_attached && is_running[self] && proposal[self] != 0 -> scratch = proposal[self]; adopt(scratch); scratch = 0 }
#else
	/* One handover from site 0, which cancels it through the record. */
	:: d_step { self == 0 && is_running[self] && role[self] == WRITABLE && !has_offered && claim_term[self] == 1 ->
		role[self] = HANDOVER_OFFERED; has_offered = true }
	:: d_step { self == 1 && MAY_PROPOSE && role[self] == STANDBY && has_offered && !IS_CANCELLED(own) ->
		role[self] = HANDOVER_CLAIM; proposal[self] = CLAIM(SESSION(own), 0) }
	:: d_step { MAY_PROPOSE && role[self] == HANDOVER_OFFERED && PRIMARY(own) == self && !IS_CANCELLED(own) -> update(SESSION(own), IS_LIFTED(own), 1) }
	:: d_step { is_running[self] && role[self] == HANDOVER_OFFERED && PRIMARY(own) == self
#ifndef BROKEN_HANDOVER_RESUMES_ON_TIMEOUT
			&& IS_CANCELLED(own)
#endif
			-> role[self] = WRITABLE }
	/* After the claim, site 0 may give up its offer and be promoted. Or site 1 returns a claim that it has not used. */
	:: d_step { role[self] == HANDOVER_OFFERED && PRIMARY(own) != self -> role[self] = STANDBY }
	:: d_step { MAY_PROPOSE && role[self] == STANDBY && PRIMARY(own) == self && TERM(own) > claim_term[self] && !IS_LIFTED(own) ->
		has_returned_claim[self] = true;
		proposal[self] = RECORD(TERM(own) + 1, NEXT_GENERATION(own), other, SESSION(own), 0, 0, 1) }
#endif

	/* The override, for a suspension or a promotion. It skips the generation of a proposal that another arbiter may have accepted. */
	:: d_step { MAY_CHANGE && IS_OVERRIDE_TRUE && !IS_WITNESS_ANSWERING && IS_PRIMARY(self) && PRIMARY(own) == self ->
		scratch = UPDATE(0, 1, IS_CANCELLED(own)) + SKIPPED_GENERATIONS; override() }
	:: d_step { MAY_CHANGE && IS_OVERRIDE_TRUE && !IS_WITNESS_ANSWERING && !IS_PRIMARY(self) -> role[self] = MANUAL_CLAIM;
		scratch = CLAIM(0, 1) + SKIPPED_TERMS + SKIPPED_GENERATIONS; override() }
	/* If a restarted witness answers, the override only enrolls it. */
	:: d_step { MAY_CHANGE && IS_OVERRIDE_TRUE && IS_WITNESS_ANSWERING -> role[self] = (IS_CLAIMING(self) -> STANDBY : role[self]);
		scratch = RECORD(TERM(own), NEXT_GENERATION(own), PRIMARY(own), witness_session, IS_LIFTED(own), 0, IS_CANCELLED(own)) + SKIPPED_GENERATIONS;
		override() }

	/* The whole site stops and starts. */
	:: d_step { is_running[self] -> is_running[self] = false; is_continuous[self] = false; lease[self] = NO_LEASE;
#ifndef BROKEN_PROMOTION_SURVIVES_RESTART
		role[self] = (IS_CLAIMING(self) -> STANDBY : role[self]);
#endif
#ifndef BROKEN_EXEMPTION_SURVIVES_RESTART
		is_exempt[self] = false
#endif
		}
	:: d_step { !is_running[self] -> is_running[self] = true }
	od
}

inline receive_request(sender) {
	witness_record = (sent_record[sender] > witness_record || !has_been_enrolled && SESSION(sent_record[sender]) == witness_session
		-> sent_record[sender] : witness_record);
	has_been_enrolled = has_been_enrolled || IS_ENROLLED;
	is_sealed = is_sealed && !has_been_enrolled;
	if
#ifdef BROKEN_WITNESS_VOTES_TWICE
	:: IS_ENROLLED && sent_proposal[sender] > witness_record -> witness_record = sent_proposal[sender]
#else
	:: IS_ENROLLED && sent_proposal[sender] != 0 && sent_record[sender] == witness_record &&
#ifndef BROKEN_WITNESS_ACCEPTS_ANY_CLAIMANT
			!IS_EXCLUDED(sender, witness_record) &&
#endif
			!CHANGES_WITNESS(sent_proposal[sender], witness_record) -> witness_record = sent_proposal[sender]
#endif
	:: else
	fi
}

#define MAY_START_WITNESS (!is_witness_running && witness_session < MAX_SESSION)

proctype witness() {
end:
	do
	:: d_step { is_witness_running -> receive_request(0) }
	:: d_step { is_witness_running -> receive_request(1) }
	:: d_step { is_witness_running && (witness_record > record[0] || witness_record > record[1]) -> sent_witness_record = witness_record }
	:: d_step { is_witness_running -> is_witness_running = false; has_been_enrolled = false; is_sealed = false;
		/* Forgetting the disk of the last session saves states, if it has nothing new. */
		witness_record = (witness_session == MAX_SESSION && witness_record <= record[0] && witness_record <= record[1] -> 0 : witness_record) }
	/* An empty disk, the oldest one, or its own. Delayed requests supply the records in between. */
	:: d_step { MAY_START_WITNESS -> witness_session++; is_witness_running = true; witness_record = 0 }
	:: d_step { MAY_START_WITNESS -> witness_session++; is_witness_running = true; witness_record = FIRST_RECORD }
	:: d_step { MAY_START_WITNESS -> witness_session++; is_witness_running = true; is_sealed = true }
	od
}

init {
	atomic { role[0] = WRITABLE; run site(0); run site(1); run witness() }
}
