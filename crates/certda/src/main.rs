//! The `certda` binary.

#[global_allocator]
static ALLOCATOR: certda::Allocator = certda::Allocator;

fn main() {
    certda::exit::exit_process(certda::commands::run_command_line())
}
