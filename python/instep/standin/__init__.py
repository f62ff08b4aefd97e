"""The stand-in of crates/standin, through the public Python API. `instep stand-in --python INTERPRETER` starts it.

Its files mirror the Rust ones, which explain the design.
"""
