#include "storm_commands/bench_commands.h"
#include "tools/cli/app.h"

int main(int argc, char** argv) {
  return millpond::cli::run({argv + 1, argv + argc}, millpond::cli::add_bench_commands);
}
