#![no_main]

certda_fuzz::define_target!(range_proofs);
