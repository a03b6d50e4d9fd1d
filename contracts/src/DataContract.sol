// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice A contract whose code is the STOP opcode followed by `data`. Code is immutable, and far
/// cheaper to read than storage.
contract DataContract {
    constructor(bytes memory data) {
        bytes memory code = bytes.concat(hex"00", data);
        assembly {
            return(add(code, 32), mload(code))
        }
    }
}

error NotADataContract(address account);

/// Returns the `data` of a `DataContract`.
function readData(address account) view returns (bytes memory data) {
    data = account.code;
    // Code that can run might destroy itself in the transaction that created it, and be replaced.
    require(data.length > 0 && data[0] == 0, NotADataContract(account));
    assembly {
        let length := sub(mload(data), 1)
        data := add(data, 1)
        mstore(data, length)
    }
}
