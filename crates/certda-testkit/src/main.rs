//! The `certda-testkit` binary.

#[global_allocator]
static ALLOCATOR: certda::Allocator = certda::Allocator;

fn main() {
    certda::exit::exit_process(certda_testkit::commands::run_command_line())
}
