/* The state of the model. */

/* Entries are numbered as they are sealed, and a set of entries is a bit mask. Entry 0 is the last
 * one that every node has delivered when the model starts. It belongs to incarnation 1. */
#define MAX_ENTRIES 8
#define ONLY(e) (1 << (e))
#define HAS(set, e) (((set) >> (e)) & 1)
#define WITHIN(small, large) (((small) & ~(large)) == 0)

#define SWAP(x, y) spare = x; x = y; y = spare

/* Sets `variable` to any number below 8 that passes `test`, and blocks if there is none. */
#define CHOOSE(variable, test) \
  if \
  :: test(0) -> variable = 0 \
  :: test(1) -> variable = 1 \
  :: test(2) -> variable = 2 \
  :: test(3) -> variable = 3 \
  :: test(4) -> variable = 4 \
  :: test(5) -> variable = 5 \
  :: test(6) -> variable = 6 \
  :: test(7) -> variable = 7 \
  fi

byte sealed = 1;                    /* How many entries exist. */
byte index_of[MAX_ENTRIES];
byte incarnation_of[MAX_ENTRIES];
byte chain_of[MAX_ENTRIES];         /* An entry and all those before it. Empty if it is not sealed. */
byte messages_of[MAX_ENTRIES];      /* What that chain says. It differs only if a tail is signed again. */
byte sealed_up_to[8];               /* The entries of each incarnation and the earlier ones. */
byte proposed_by[8];                /* The chain of each incarnation that leads. */
#define SEALED_BY(n) (sealed_up_to[n] & ~sealed_up_to[(n) - 1])
#define ALL_ENTRIES (ONLY(sealed) - 1)
#define BEFORE(e) (chain_of[e] & ~ONLY(e))

typedef Backup { byte promised, chain, locks, inherited, complete_below }

typedef Acceptor {
  /* Its disk. */
  byte bid;
  byte promised;
  byte chain;      /* The entries that it has decided or staged. */
  byte locks;      /* Those of them that it has vouched for, or inherited. */
  byte inherited;
  byte complete_below;

  byte standing;
  Backup backup;   /* There is none while its promise is 0. */

  /* What it has ever said, which no loss of its disk takes back. */
  byte accepted;
  byte disowned;
  byte answered;   /* The runs that have counted its promise. */
#ifdef STATEMENTS_OUTLAST_THEIR_RUN
  byte voided;     /* What it said Accepted of under a nonce that honest peers no longer list. */
#endif

  bit forgetful;
  bit tainted;     /* Its tree may carry any entry, for an error and a fault that is past. */
  bit dead;
  bit twin         /* The one before it is in the same state, and takes the steps for both. */
}
#define N (ACCEPTORS - LIARS)
Acceptor acceptor[N];
#define me acceptor[place]  /* In the steps of one of them. */

/* One start of an honest controller. Run 0 leads when the model starts. */
mtype = { bidding, preparing, leading, outbid };
typedef Run {
  mtype phase;
  byte incarnation;
  byte answers;    /* How many promises it has from acceptors that do not lie. */
  byte tips;       /* The last entries that those named. */
  byte logged;     /* What it sends only as plain copies. That is nothing, but for one error. */
  byte last;       /* The last entry that it has sealed. */
  byte publishes
}
#define RUNS (RESTARTS + 1)
Run runs[RUNS];
byte newest_run;
#define IS_ALIVE(r) ((r) == newest_run || OVERLAP && (r) < newest_run)

byte certified;          /* Entries that were committed by a certificate of their own. */
byte committed = 1;      /* Those, and the entries before them. */
byte released;           /* Entries for which a Release can be put together. */
byte deliverable = 1;    /* Entries that some node can get from four trees. */
byte delivered = 1;      /* Entries that have ever been deliverable. */

bool controller_lies = LYING_CONTROLLER;
bool calm;
byte fence;              /* The last entry of the first generation, once that is revoked. */
byte revoked;            /* The other entries of that generation, but for those before the fence. */
byte late_liars;         /* Those that have begun to lie. Their own state counts as dead. */
#define ACTIVE_LIARS (calm -> 0 : LIARS + late_liars)

/* Scratch space, which has no meaning between steps. */
hidden byte i, j, k, best, spare, tree_of[N], by_at_least[7];
hidden byte agreement, durability, fencing, inclusion, progress;  /* These name the assertions. */
hidden byte name[6] = { 1, 2, 3, 4, 5, 6 };  /* Only for telling a counterexample. */
