//! Compiles `src/blst_port.c` for WebAssembly. It defines all of blst's symbols and precedes blst's
//! own archive, so the linker takes nothing from that.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=src/blst_port.c");
    if env::var("CARGO_CFG_TARGET_FAMILY").is_ok_and(|family| family == "wasm") {
        cc::Build::new()
            .file("src/blst_port.c")
            .include(env::var_os("DEP_BLST_C_SRC").expect("blst's build script sets C_SRC"))
            .define("__BLST_NO_ASM__", None)
            .define("SCRATCH_LIMIT", "(45 * 1024)")
            .flags(["-ffreestanding", "-fno-builtin", "-Wno-unused-function"])
            .opt_level(2)
            .compile("blst_port");
    }
}
