// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { DataContract, readData } from "../DataContract.sol";
import { ICertdaVerifier } from "../ICertdaVerifier.sol";
import { Bls12381, G2_BYTES } from "./Bls12381.sol";

/// @notice The vote keys of one epoch.
struct Committee {
    /// A `DataContract` with the negated sum of all keys, then each key table's address in 32 bytes.
    address record;
    /// As in `ICertdaVerifier.getEpoch`. It shares the storage slot of `record`.
    uint64 expiresAt;
}

/// @notice Vote keys are stored in key tables: `DataContract`s with 64 G2 points, in the order of
/// the validator indexes. The last table may have fewer. Committees can share a table.
library Committees {
    uint256 private constant KEYS_PER_TABLE = 64;

    error WrongKeyTableCount(uint256 expected, uint256 actual);
    error WrongKeyTableLength(address keyTable, uint256 expected, uint256 actual);

    /// Checks that the keys are on the curve. The caller answers for their proofs of possession.
    function createCommittee(
        uint256 validatorCount,
        address[] memory keyTables
    ) internal returns (Committee memory) {
        uint256 tableCount = countTables(validatorCount);
        require(keyTables.length == tableCount, WrongKeyTableCount(tableCount, keyTables.length));
        bytes memory operands = new bytes(2 * G2_BYTES);
        for (uint256 index = 0; index < validatorCount; ++index) {
            address table = keyTables[index / KEYS_PER_TABLE];
            if (index % KEYS_PER_TABLE == 0) checkTable(table, validatorCount - index);
            addKey(operands, table, index);
        }
        bytes memory record = abi.encodePacked(Bls12381.negateG2(operands), keyTables);
        return Committee({ record: createDataContract(record), expiresAt: type(uint64).max });
    }

    /// Returns `committee` with `voteKeys` in `seats`, which are ascending and below
    /// `validatorCount`. It copies only the tables that change.
    function replaceKeys(
        Committee memory committee,
        uint256 validatorCount,
        uint256[] memory seats,
        bytes calldata voteKeys
    ) internal returns (Committee memory) {
        if (seats.length == 0) return committee;
        bytes memory record = readData(committee.record);
        address[] memory keyTables = new address[](countTables(validatorCount));
        uint256 index = 0;
        for (uint256 tableIndex = 0; tableIndex < keyTables.length; ++tableIndex) {
            keyTables[tableIndex] = getTable(record, tableIndex);
            bytes memory keys;
            for (; index < seats.length && seats[index] / KEYS_PER_TABLE == tableIndex; ++index) {
                if (keys.length == 0) keys = readData(keyTables[tableIndex]);
                uint256 start = (seats[index] % KEYS_PER_TABLE) * G2_BYTES;
                assembly {
                    let source := add(voteKeys.offset, mul(index, G2_BYTES))
                    calldatacopy(add(add(keys, 32), start), source, G2_BYTES)
                }
            }
            if (keys.length > 0) keyTables[tableIndex] = createDataContract(keys);
        }
        return createCommittee(validatorCount, keyTables);
    }

    /// Returns the negated sum of the signers' keys, and reverts unless they are a quorum. It adds
    /// the keys of the other validators, at most a third, to the negated sum of all keys.
    function aggregateKeys(
        Committee memory committee,
        uint256 validatorCount,
        bytes calldata signers
    ) internal view returns (bytes memory operands) {
        unchecked {
            require(signers.length == (validatorCount + 7) / 8, ICertdaVerifier.BitmapLength());
            uint256 lastByte = uint8(signers[signers.length - 1]);
            require(
                lastByte >> (((validatorCount - 1) % 8) + 1) == 0,
                ICertdaVerifier.UnknownSigner()
            );
            bytes memory record = readData(committee.record);
            operands = new bytes(2 * G2_BYTES);
            assembly {
                mcopy(add(operands, 32), add(record, 32), G2_BYTES)
            }
            uint256 allowedAbsentCount = (validatorCount - 1) / 3;
            for (uint256 start = 0; start < validatorCount; start += 8) {
                uint256 absent = uint8(~signers[start >> 3]);
                for (; absent != 0; absent &= absent - 1) {
                    uint256 index = start + findLowestBit(absent);
                    if (index >= validatorCount) break;
                    require(allowedAbsentCount-- > 0, ICertdaVerifier.TooFewSigners());
                    addKey(operands, getTable(record, index / KEYS_PER_TABLE), index);
                }
            }
            assembly {
                mstore(operands, G2_BYTES)
            }
        }
    }

    function readKeys(
        Committee memory committee,
        uint256 validatorCount
    ) internal view returns (bytes memory keys) {
        bytes memory record = readData(committee.record);
        for (uint256 tableIndex = 0; tableIndex < countTables(validatorCount); ++tableIndex) {
            keys = bytes.concat(keys, readData(getTable(record, tableIndex)));
        }
    }

    function createDataContract(bytes memory data) private returns (address) {
        return address(new DataContract(data));
    }

    /// Adds the key of validator `index` to the first point of `operands`.
    function addKey(bytes memory operands, address table, uint256 index) private view {
        assembly {
            let start := add(1, mul(mod(index, KEYS_PER_TABLE), G2_BYTES))
            extcodecopy(table, add(add(operands, 32), G2_BYTES), start, G2_BYTES)
        }
        Bls12381.addG2InPlace(operands);
    }

    function checkTable(address table, uint256 remainingKeyCount) private view {
        uint256 keyCount = remainingKeyCount < KEYS_PER_TABLE ? remainingKeyCount : KEYS_PER_TABLE;
        (uint256 expected, uint256 actual) = (keyCount * G2_BYTES, readData(table).length);
        require(actual == expected, WrongKeyTableLength(table, expected, actual));
    }

    function getTable(
        bytes memory record,
        uint256 tableIndex
    ) private pure returns (address table) {
        assembly {
            table := mload(add(add(record, add(32, G2_BYTES)), shl(5, tableIndex)))
        }
    }

    /// The index of the lowest set bit of a nonzero byte. The powers of two differ modulo 11.
    function findLowestBit(uint256 bits) private pure returns (uint256 bitIndex) {
        assembly {
            let lowestBit := and(bits, sub(0, bits))
            bitIndex := byte(mod(lowestBit, 11), shl(168, 0x0000010002040007030605))
        }
    }

    function countTables(uint256 validatorCount) private pure returns (uint256) {
        return (validatorCount + KEYS_PER_TABLE - 1) / KEYS_PER_TABLE;
    }
}
