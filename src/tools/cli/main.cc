#include "tools/cli/app.h"

int main(int argc, char** argv) { return millpond::cli::run({argv + 1, argv + argc}); }
