/* How the model starts, the lying controller, its revocation, and the calm. */

#define IS_SEALED(e) ((e) < sealed)
#define MAY_SEAL_AS(n) ((n) >= incarnation_of[choice] && (n) <= INCARNATIONS)

/* A lying controller can sign at any time, so it may as well sign everything first: any tree of
 * entries, of any incarnations. Then it leads as every incarnation at once, proposes to each acceptor
 * whatever it likes, and sends plain copies of everything. Sealing in the order of incarnations, and
 * then of parents, loses no tree. */
inline seal_any_tree() {
  do
  :: sealed <= ENTRIES ->
       CHOOSE(choice, IS_SEALED);
       CHOOSE(number, MAY_SEAL_AS);
       if
       :: number * 8 + choice >= order -> order = number * 8 + choice; d_step { seal(choice, number) }
       :: else -> goto done
       fi
  :: else -> break
  od;
  propose_everything()
}

inline propose_everything() {
  for (number : 1 .. INCARNATIONS) {
    proposed_by[number] = sealed_up_to[number]
  }
}

/* The operator names the last entry that any node has delivered, which may be any deliverable one. */
#define MAY_BE_FENCE(e) (controller_lies && HAS(delivered, e))

inline revoke(e) {
  printf("the controller is revoked after entry %d\n", e);
  controller_lies = false;
  fence = e;
  revoked = ALL_ENTRIES & ~chain_of[e];
  delivered = chain_of[e];
  spare = 0;
#ifndef ADOPT_PAST_FENCE
  /* A rival with a lower index than the fence is not void. It stays staged until it is replaced. */
  for (j : 1 .. sealed - 1) {
    spare = spare | (HAS(revoked, j) && index_of[j] >= index_of[e] -> ONLY(j) : 0)
  }
#endif
  for (i : 0 .. N - 1) {
    acceptor[i].chain = acceptor[i].chain & ~spare;
    acceptor[i].locks = 0;
    acceptor[i].promised = INCARNATIONS
  }
  for (j : 1 .. INCARNATIONS) { proposed_by[j] = 0 }
  forget_statements()
}

inline forget_statements() {
  certified = 0;
  committed = ONLY(0);
  released = 0;
  deliverable = ONLY(0);
  for (i : 0 .. N - 1) {
    acceptor[i].accepted = 0;
    acceptor[i].disowned = 0
  }
}

#define MAY_DIE(a) ((a) < N && !acceptor[a].dead)

/* The calm begins as badly as it can: a power cut takes every certificate and vote that was only in
 * memory, and the liars never speak again. After that nothing fails. */
inline begin_calm() {
#if DEAD > 0
  for (number : 1 .. DEAD) {
    CHOOSE(choice, MAY_DIE);
    printf("acceptor %d dies\n", name[choice]);
    acceptor[choice].dead = true
  }
#endif
  printf("the calm begins\n");
  calm = true
}

inline cut_power() {
  for (i : 0 .. N - 1) { acceptor[i].standing = (ABSTAINS(i) -> acceptor[i].standing : RESTARTED) }
  best = runs[newest_run].incarnation + 1;
  start(best)
}

init {
  byte choice, number, order;
  atomic {
    d_step {
      chain_of[0] = ONLY(0);
      messages_of[0] = ONLY(0);
      incarnation_of[0] = 1;
      for (k : 1 .. 7) { sealed_up_to[k] = ONLY(0) }
      for (i : 0 .. N - 1) {
        acceptor[i].promised = 1;
        acceptor[i].chain = ONLY(0);
        acceptor[i].tainted = (i < TAINTED);
        acceptor[i].forgetful = (i >= N - FORGETFUL)
      }
      skip
    }
#if LYING_CONTROLLER
    seal_any_tree();
#else
    runs[0].phase = leading;
    runs[0].incarnation = 1;
    for (number : 1 .. ENTRIES) { d_step { propose_next(0) } }
#endif
    choice = 0;
    order = 0;
    d_step { settle() }
    for (number : 0 .. N - 1) { run acceptor_at(number) }
    number = 0;
    run controller()
  }
end:
  do
#if REVOCATION
  :: atomic { CHOOSE(choice, MAY_BE_FENCE); d_step { revoke(choice); choice = 0; settle() } }
#endif
#if PROGRESS
  :: atomic {
       !calm && (POWER_CUT -> newest_run == RESTARTS - 1 : HAS_LEADER) ->
       begin_calm();
#if POWER_CUT
       d_step { cut_power() }
#endif
       d_step { forget_statements(); choice = 0; number = 0; settle() }
     }
  :: atomic {
       calm && timeout ->
       /* Nobody can do anything more, so everything that was proposed must have been delivered. */
       progress = HAS_LEADER && HAS(deliverable, runs[newest_run].last);
       assert(progress)
     }
#endif
  :: false
  od;
done:
  skip
}
