/* Gathers the libraries that requests go through into whole huge pages. See memory_setup.h. */
SECTIONS {
  .text.requests : ALIGN(0x200000) {
    tercet_request_code_start = .;
    *libllhttp.a:(.text)
    *libtercet_common_*.a:(.text .text._Z*)
    *libtercet_gateway_*.a:(.text .text._Z*)
    *libtercet_guest_*.a:(.text .text._Z*)
    *libtercet_host_*.a:(.text .text._Z*)
    *libtercet_platform_disk.a:(.text .text._Z*)
    *libtercet_platform_faults.a:(.text .text._Z*)
    *libtercet_platform_http.a:(.text .text._Z*)
    *libtercet_platform_loop.a:(.text .text._Z*)
    *libtercet_platform_net.a:(.text .text._Z*)
    *libtercet_platform_os.a:(.text .text._Z*)
    *libtercet_platform_streams.a:(.text .text._Z*)
    *libtercet_platform_tls.a:(.text .text._Z*)
    *libtercet_protocol_*.a:(.text .text._Z*)
    /* The one copy of std::string and of std::shared_ptr that is kept may come from any library. */
    *(.text._ZNSt7__cxx1112basic_stringIc* .text._ZNSt16_Sp_counted_base*)
    . = ALIGN(0x200000);
    tercet_request_code_end = .;
  }
} INSERT BEFORE .init;
