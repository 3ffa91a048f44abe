//! complement JOB KEY: waits for that key, and saves its reverse complement under KEY.rc.
//!
//!     rustc --edition 2021 complement.rs $(pkg-config --libs plasmid)
//!
//! It connects to $PLASMID_SOCKET. These declarations are those of plasmid.h that it needs.

use std::ffi::{c_void, CStr, CString};
use std::os::raw::c_char;
use std::ptr::{null, null_mut};

type Handle = *mut c_void;
type Text = *const c_char;
const NO_TIMEOUT: f64 = -1.0;

#[repr(C)]
struct Ref([u8; 128]);

#[repr(C)]
struct Bytes {
    data: *const u8,
    size: usize,
}

extern "C" {
    fn plasmid_last_error() -> Text;
    fn plasmid_connect(socket: Text, timeout: f64, client: &mut Handle) -> i32;
    fn plasmid_close(client: Handle);
    fn plasmid_job_find(client: Handle, name: Text, timeout: f64, job: &mut Handle) -> i32;
    fn plasmid_job_release(job: Handle);
    fn plasmid_lookup(client: Handle, job: Handle, key: Text, timeout: f64, to: &mut Ref) -> i32;
    fn plasmid_get(client: Handle, object: &Ref, timeout: f64, view: &mut Handle) -> i32;
    fn plasmid_view_bytes(view: Handle) -> Bytes;
    fn plasmid_view_release(view: Handle);
    fn plasmid_put(
        client: Handle,
        job: Handle,
        key: Text,
        bytes: Bytes,
        timeout: f64,
        to: &mut Ref,
    ) -> i32;
}

fn check(status: i32) {
    if status != 0 {
        let message = unsafe { CStr::from_ptr(plasmid_last_error()) };
        eprintln!("{}", message.to_string_lossy());
        std::process::exit(1);
    }
}

fn complement(base: &u8) -> u8 {
    b"ACGT".iter().position(|known| known == base).map_or(b'N', |index| b"TGCA"[index])
}

fn main() {
    let argument = |index| std::env::args().nth(index).expect("usage: complement JOB KEY");
    let text = |string: String| CString::new(string).unwrap();
    let (name, key, new_key) = (text(argument(1)), text(argument(2)), text(argument(2) + ".rc"));
    let (mut client, mut job, mut view) = (null_mut(), null_mut(), null_mut());
    let mut object = Ref([0; 128]);
    unsafe {
        check(plasmid_connect(null(), NO_TIMEOUT, &mut client));
        check(plasmid_job_find(client, name.as_ptr(), NO_TIMEOUT, &mut job));
        check(plasmid_lookup(client, job, key.as_ptr(), NO_TIMEOUT, &mut object));
        check(plasmid_get(client, &object, NO_TIMEOUT, &mut view));

        let bytes = plasmid_view_bytes(view);
        let read = std::slice::from_raw_parts(bytes.data, bytes.size);
        let result: Vec<u8> = read.iter().rev().map(complement).collect();
        plasmid_view_release(view);

        let bytes = Bytes { data: result.as_ptr(), size: result.len() };
        check(plasmid_put(client, job, new_key.as_ptr(), bytes, NO_TIMEOUT, &mut object));
        plasmid_job_release(job);
        plasmid_close(client);
    }
}
