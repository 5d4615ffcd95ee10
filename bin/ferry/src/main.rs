//! The binary for users and developers. Its code is in a library, because cargo starts on a binary
//! only once every other crate is done, but on a library while they are still being optimised.

fn main() -> std::process::ExitCode {
    ferry::main()
}
