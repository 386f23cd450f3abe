#include <csignal>

#include "bench/peers/peer.h"
#include "lab/cli/scenario_command.h"

int main(int argc, char** argv) {
  using namespace toruscast::lab;
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App app("Plays a lab scenario on another broadcast system.", "toruscast-peer");
  app.require_subcommand(1);
  CLI::App* redis = app.add_subcommand("redis", "A tree of Redis replicas that sync every write");
  CLI::App* mpi = app.add_subcommand("mpi", "MPI_Bcast, and the floor's durable writes");
  const Action play_redis = define_scenario_command(*redis, run_redis);
  const Action play_mpi = define_scenario_command(*mpi, run_mpi);
  CLI11_PARSE(app, argc, argv);

  const toruscast::Result<> outcome = *redis ? play_redis() : play_mpi();
  if (!outcome) fmt::print(stderr, "toruscast-peer: {}\n", outcome.error());
  return outcome ? 0 : 1;
}
