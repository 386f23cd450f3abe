/* A model of docs/design/consensus.md, for the model checker Spin. checks.py lists the configurations, and
 * docs/development/testing.md says what is checked and what is left out.
 *
 * There are no message queues. Whatever has been said stays available for ever, and anybody may act
 * on it at any later time or never. That covers loss, delay, reordering, replay and any number of
 * unreachable acceptors.
 *
 * Each `#ifdef` in the other files, except BIDS, puts a known error back in.
 */

/* ---- The faults ---- */

#ifndef LYING_CONTROLLER
#define LYING_CONTROLLER 0
#endif
#ifndef LIARS         /* Acceptors that say anything, to anybody. They need no state. */
#define LIARS 0
#endif
#ifndef FORGETFUL     /* Acceptors that follow the rules, but lose their disks any number of times. */
#define FORGETFUL 0
#endif
#ifndef ROLLBACKS     /* Whether a lost disk may also come back old, and not only empty. */
#define ROLLBACKS 1
#endif
#ifndef REIMAGED      /* Acceptors that lost their disks before the model starts, and have caught up. */
#define REIMAGED 0
#endif
#ifndef REPAIRED      /* Acceptors that put lies into their trees before it starts, and made no statement. */
#define REPAIRED 0
#endif
#ifndef IN_TURN       /* Any acceptor may lose its disk while fewer than this many have yet to catch up. */
#define IN_TURN 0
#endif
#ifndef LATE_LIARS    /* With IN_TURN: any acceptor may begin to lie, while that makes two faults at most. */
#define LATE_LIARS 0
#endif
#ifndef LOSSES_UNTIL  /* None is lost once this run of an honest controller leads. Run 0 does from the start. */
#define LOSSES_UNTIL 8
#endif
#ifndef BACKUP        /* Whether one of those may also get back a copy of its disk from any moment. */
#define BACKUP 0
#endif
#ifndef FALL_BACK     /* With IN_TURN: whether an acceptor may drop a promise that no peer has, with or without a bid. */
#define FALL_BACK 0
#endif
#ifndef OVERLAP       /* Whether earlier runs of an honest controller go on beside later ones. */
#define OVERLAP 1
#endif
#ifndef REVOCATION    /* Whether a lying controller is replaced by an honest one. */
#define REVOCATION 0
#endif

/* ---- What is checked, besides agreement ---- */

#ifndef PROGRESS      /* Whether the faults end in a calm, in which the last start must succeed. */
#define PROGRESS 0
#endif
#ifndef DEAD          /* Acceptors that are down in the calm, besides the liars, which are silent. */
#define DEAD 0
#endif
#ifndef POWER_CUT     /* Whether the calm begins with a restart of the controller and of all acceptors. */
#define POWER_CUT 0
#endif
#ifndef DURABILITY    /* Turned off to follow a planted error all the way to two deliveries. */
#define DURABILITY 1
#endif

/* ---- The size ---- */

#ifndef ENTRIES       /* How many are sealed before the first restart, or by a lying controller. */
#define ENTRIES 2
#endif
#ifndef RESTARTS      /* How often an honest controller starts, with any disk. */
#define RESTARTS 0
#endif
#ifndef PUBLISHES     /* How many entries each restart may seal after its closing entry. */
#define PUBLISHES 0
#endif
#ifndef INCARNATIONS  /* The highest that a lying controller may use. */
#define INCARNATIONS 2
#endif

/* ---- The quorums ---- */

#ifndef ACCEPTORS     /* At most six. With fewer, set the other quorums too. */
#define ACCEPTORS 6
#endif
#define MAJORITY (ACCEPTORS / 2 + 1)
#ifndef ANSWERS       /* A forced recovery makes do with four. */
#define ANSWERS 5
#endif

#if 1 + ENTRIES + RESTARTS * (1 + PUBLISHES) > 8 || INCARNATIONS + RESTARTS > 7
#error "Sets are bytes, so there is room for eight entries and seven incarnations."
#endif

#include "state.pml"
#include "catch_up.pml"
#include "derived.pml"
#include "acceptor.pml"
#include "controller.pml"
#include "environment.pml"
