//! Compiles the library that the harness preloads into servers.

fn main() {
    const SOURCE_PATH: &str = "src/interposer.c";
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = std::env::var("OUT_DIR").expect("Cargo sets OUT_DIR");
    let mut command = cc::Build::new().get_compiler().to_command();
    command.args(["-shared", "-Werror", SOURCE_PATH, "-ldl", "-o"]);
    let status = command
        .arg(format!("{output_directory}/interposer.so"))
        .status();
    assert!(
        status.as_ref().is_ok_and(|status| status.success()),
        "{command:?} ended with {status:?}"
    );
}
